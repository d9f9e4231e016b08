#include "control/registry/block_file.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "control/block_list.h"
#include "io/clock.h"

namespace ff {

// Each line is one block, as etcd has it.
std::shared_ptr<const Blocks> BlockFile::load() const {
  auto blocks = std::make_shared<Blocks>();
  std::ifstream file(path_);
  for (std::string line; blocks->size() < kMaxBlocks && std::getline(file, line);) {
    try {
      blocks->push_back(decode_block({path_, line, EtcdRevision{1}}).on_own_clock());
    } catch (const std::exception& error) {
      spdlog::warn("{}", error.what());
    }
  }
  return blocks;
}

void BlockFile::store(const std::shared_ptr<const Blocks>& blocks) {
  if (blocks == stored_) return;
  std::string text;
  for (const Block& block : *blocks) {
    BlockRecord record{block.network, block.service};
    if (block.until != Time::max())
      record.until = std::chrono::round<std::chrono::seconds>(wall_clock() + (block.until - clock_now()));
    if (!record.has_ended()) text += encode(record) + '\n';
  }
  text.empty() ? copy_.remove() : copy_.write(text);
  stored_ = blocks;
}

}  // namespace ff
