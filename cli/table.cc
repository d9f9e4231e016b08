#include "table.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>

namespace ff::cli {
namespace {

std::string scalar_text(const nlohmann::json& value) {
  if (value.is_null()) return "?";
  if (value.is_boolean()) return value ? "yes" : "no";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace

std::string cell_text(const nlohmann::json& value) {
  if (!value.is_array()) return scalar_text(value);
  std::vector<std::string> items;
  for (const nlohmann::json& item : value) items.push_back(scalar_text(item));
  return items.empty() ? "-" : fmt::to_string(fmt::join(items, ","));
}

nlohmann::json abbreviated(const nlohmann::json& value) {
  constexpr std::string_view kUnits = "kMGTPE";
  if (!value.is_number_integer() || value < 10'000) return value;
  double scaled = value.get<double>() / 1000;
  size_t unit = 0;
  for (; scaled >= 999.5; ++unit) scaled /= 1000;
  return fmt::format("{:.3g}{}", scaled, kUnits[unit]);
}

std::string utc_text(std::chrono::seconds since_1970) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(since_1970.count()),
                          absl::UTCTimeZone());
}

void print_table(const nlohmann::json& rows, const std::vector<std::string>& fields) {
  std::vector<std::string> lines(rows.size() + 1);
  size_t column = 0;
  bool unknown = false;
  for (const std::string& field : fields) {
    for (const nlohmann::json& row : rows) unknown = unknown || row[field].is_null();
    const size_t start = column;
    for (size_t i = 0; i < lines.size(); ++i) {
      lines[i].resize(start, ' ');
      lines[i] += i == 0 ? absl::AsciiStrToUpper(field) : cell_text(rows[i - 1][field]);
      column = std::max(column, lines[i].size() + 2);
    }
  }
  fmt::print("{}\n", fmt::join(lines, "\n"));
  if (unknown) fmt::print("(?: a node that would know has no admin port in reach from here)\n");
}

void print_json(const nlohmann::json& value) { fmt::print("{}\n", value.dump(2)); }

}  // namespace ff::cli
