// `block add`, `block list` and `block remove`.
#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include "commands.h"
#include "control/block_list.h"
#include "control/config/network_list.h"
#include "io/clock.h"
#include "operator_session.h"
#include "table.h"

namespace ff::cli {
namespace {

struct BlockOptions {
  std::string service;
  std::optional<std::string> length;
  std::string file;
};

Networks read_networks(const std::string& path) {
  std::ifstream file = open_network_list(path);
  Networks networks;
  read_network_list(file, path, "192.0.2.0/24",
                    [&](NetworkRow row, uint32_t /*line*/) { networks.insert(read_network(row[0])); });
  if (networks.empty()) throw InputError(fmt::format("{} names no network", path));
  return networks;
}

Duration read_block_length(const std::string& text) {
  const absl::Duration day = absl::Hours(24);
  absl::Duration length;
  if (uint32_t days = 0; text.ends_with('d') && absl::SimpleAtoi(text.substr(0, text.size() - 1), &days)) {
    length = days * day;
  } else {
    absl::ParseDuration(text, &length);
  }
  if (length < absl::Seconds(1) || length > 3650 * day)
    throw InputError(
        fmt::format("--for: expected from 1s to 3650d, like 90s, 15m or 1h30m, found {:?}", text));
  return absl::ToChronoMicroseconds(length);
}

nlohmann::json block_row(const BlockRecord& block) {
  nlohmann::json row{{"prefix", block.network.to_string()}, {"service", nullptr}, {"until", nullptr}};
  if (!block.service.empty()) row["service"] = block.service;
  if (!block.has_service) row["in_force"] = false;
  if (block.until) row["until"] = utc_text(*block.until);
  return row;
}

nlohmann::json block_in_words(const BlockRecord& block) {
  nlohmann::json row = block_row(block);
  if (block.service.empty()) row["service"] = "every service";
  if (!block.has_service) row["service"] = block.service + " (removed, so not in force)";
  if (!block.until) row["until"] = "it is removed";
  return row;
}

void add_to_block_list(Session& session, const BlockOptions& options) {
  if (options.file.empty() == session.options.target.empty())
    throw InputError("give either an address or network, or --file");
  const Networks networks =
      options.file.empty() ? Networks{read_network(session.options.target)} : read_networks(options.file);
  BlockRecord block{.service = options.service};
  if (options.length)
    block.until = std::chrono::ceil<std::chrono::seconds>(wall_clock() + read_block_length(*options.length));
  const std::vector<BlockRecord> added = add_blocks(session.operations, networks, block);
  const auto longer =
      std::ranges::count_if(added, [&](const BlockRecord& one) { return one.until != block.until; });
  BlockRecord shown = added.front();
  if (added.size() > 1) shown.until = block.until;
  const nlohmann::json words = block_in_words(shown);
  const std::string subject =
      added.size() == 1 ? cell_text(words["prefix"]) + " is" : fmt::format("{} networks are", added.size());
  std::string text = fmt::format("{} blocked from {} until {}", subject, cell_text(words["service"]),
                                 cell_text(words["until"]));
  if (longer > 0)
    text += added.size() == 1 ? ", as it was already; to shorten that, remove the block first"
                              : fmt::format("; {} of them were blocked for longer, and stay so", longer);
  session.report(text, options.file.empty()
                           ? block_row(shown)
                           : nlohmann::json{{"added", added.size()}, {"kept_longer", longer}});
}

void remove_from_block_list(Session& session, const BlockOptions& options) {
  const Prefix network = read_network(session.options.target);
  remove_blocks(session.operations, network, options.service);
  session.report(fmt::format("the block of {} is removed", network.to_string()), {{"removed", true}});
}

void show_block_list(Session& session) {
  session.confirm();
  nlohmann::json rows = nlohmann::json::array();
  for (const BlockRecord& block : list_blocks(session.operations))
    rows.push_back(session.options.json ? block_row(block) : block_in_words(block));
  session.options.json ? print_json(rows) : print_table(rows, {"prefix", "service", "until"});
}

}  // namespace

void add_block_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("block", "Keep networks away from the game servers");
  group.require_subcommand(1);
  const auto options = std::make_shared<BlockOptions>();
  const auto add = [&](const char* name, const char* description, auto run, bool needs_target) {
    OperatorCommand command = add_operator_command(
        group, name, description, [options, run](Session& session) { run(session, *options); });
    command.target("An address, or a network like 192.0.2.0/24", needs_target);
    command->add_option("--service", options->service, "Default: every service")
        ->check([](const std::string& text) { return is_plain_name(text) ? "" : "not a name"; });
    return command;
  };
  const OperatorCommand adding = add(
      "add", "Refuse a network's new connections, and drop its open ones' packets", add_to_block_list, false);
  adding->add_option("--for", options->length,
                     "How long, like 90s, 15m, 1h or 7d. Default: until it is removed");
  adding->add_option("--file", options->file, "In place of TARGET: a file with one on each line");
  add("remove", "End a block", remove_from_block_list, true);
  add_operator_command(group, "list", "Show the blocks in force", show_block_list);
}

}  // namespace ff::cli
