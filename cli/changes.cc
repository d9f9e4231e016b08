// `changes`: who has changed the fabric.
#include <fmt/format.h>

#include "commands.h"
#include "control/operate/change_log.h"
#include "operator_session.h"
#include "table.h"

namespace ff::cli {
namespace {

void show_changes(Session& session) {
  nlohmann::json rows = nlohmann::json::array();
  for (const Change& change : read_changes(session.operations)) {
    rows.push_back({{"time", utc_text(change.at)},
                    {"author", change.author},
                    {"command", change.command},
                    {"effect", change.effect}});
  }
  if (session.options.json) return print_json(rows);
  for (nlohmann::json& row : rows) {
    if (const std::string effect = row["effect"]; !effect.empty())
      row["command"] = fmt::format("{} ({})", cell_text(row["command"]), effect);
    for (nlohmann::json& cell : row) {
      std::ranges::replace_if(
          cell.get_ref<std::string&>(), [](unsigned char letter) { return std::iscntrl(letter) != 0; }, ' ');
    }
  }
  print_table(rows, {"time", "author", "command"});
}

}  // namespace

void add_changes_command(CLI::App& app) {
  add_operator_command(app, "changes", "Show who has lately changed the fabric, and how", show_changes);
}

}  // namespace ff::cli
