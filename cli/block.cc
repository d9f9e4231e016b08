// `block add`, `block list` and `block remove`.
#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include "commands.h"
#include "control/block_list.h"
#include "io/clock.h"
#include "operator_session.h"
#include "table.h"

namespace ff::cli {
namespace {

struct BlockOptions {
  std::string service;
  std::optional<std::string> length;
};

Prefix read_network(const std::string& text) {
  const std::optional<Prefix> network = Prefix::parse(text);
  if (!network) {
    throw InputError(
        fmt::format("expected an address, or a network like 192.0.2.0/24 or 2001:db8::/48 with no bit set "
                    "beyond its length, found {:?}",
                    text));
  }
  return *network;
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
  if (block.until) {
    row["until"] = absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(block.until->count()),
                                    absl::UTCTimeZone());
  }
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
  BlockRecord block{read_network(session.options.target), options.service};
  if (options.length)
    block.until = std::chrono::ceil<std::chrono::seconds>(wall_clock() + read_block_length(*options.length));
  block = add_block(session.operations, block);
  const nlohmann::json words = block_in_words(block);
  session.report(fmt::format("{} is blocked from {} until {}", cell_text(words["prefix"]),
                             cell_text(words["service"]), cell_text(words["until"])),
                 block_row(block));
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
  const auto add = [&](const char* name, const char* description, auto run) {
    OperatorCommand command = add_operator_command(
        group, name, description, [options, run](Session& session) { run(session, *options); });
    command.target("An address, or a network like 192.0.2.0/24");
    command->add_option("--service", options->service, "Default: every service")
        ->check([](const std::string& text) { return is_plain_name(text) ? "" : "not a name"; });
    return command;
  };
  add("add", "Refuse a network's new connections, and drop its open ones' packets", add_to_block_list)
      ->add_option("--for", options->length,
                   "How long, like 90s, 15m, 1h or 7d. Default: until it is removed");
  add("remove", "End a block", remove_from_block_list);
  add_operator_command(group, "list", "Show the blocks in force", show_block_list);
}

}  // namespace ff::cli
