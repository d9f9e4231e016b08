// A node's file is refused with a message, or gives a configuration that a node can run with.
#include "control/config/config.h"
#include "tests/fuzz/fuzz.h"

namespace ff::fuzzing {

void fuzz(Bytes input) {
  Config config;
  try {
    // The default key_file is beside the node's file.
    config = parse_config(as_text(input), SOURCE_DIR "/tests/fuzz/corpus/key_file/node.toml");
  } catch (const InputError& error) {
    require(std::string_view(error.what()).find("node.toml") != std::string_view::npos,
            "a refusal names the file");
    return;
  }
  require(config.sites.size() >= kMinSites && config.sites.size() <= kMaxSites,
          "the sites are within limits");
  require(config.node.site < config.sites.size(), "the node's site exists");
  require(std::ranges::all_of(config.sites, is_plain_name), "names are plain");
  require(!config.settings.keys.cluster.empty(), "there is a key");
  for (const BackendConfig& backend : config.backends) {
    require(backend.service < config.settings.services.size(), "a backend's service exists");
  }
  check_reload(config, config);
}

}  // namespace ff::fuzzing
