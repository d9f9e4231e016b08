// A key file is refused with a message, or gives a key.
#include "control/config/key_file.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <fstream>

#include "control/config/toml_reader.h"
#include "tests/fuzz/fuzz.h"

namespace ff::fuzzing {

void fuzz(Bytes input) {
  static const std::string path = fmt::format("/proc/self/fd/{}", memfd_create("key", 0));
  std::ofstream(path) << as_text(input);
  try {
    require(!read_key_file(path).cluster.empty(), "there is a key");
  } catch (const InputError& error) {
    require(std::string_view(error.what()).starts_with(path), "a refusal names the file");
  }
}

}  // namespace ff::fuzzing
