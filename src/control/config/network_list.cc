#include "control/config/network_list.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "control/config/toml_reader.h"
#include "membership/network_map.h"

namespace ff {
namespace {

constexpr size_t kLongestNetworkLine = 4096;
constexpr size_t kMostNetworkLines =
    4 * kMostNetworks;  // With comments, and with networks that are repeated.
constexpr size_t kMostQuotedBytes = 80;
// Unicode's, in UTF-8. Any that was missing here would make the next line part of a comment.
constexpr std::array<std::string_view, 7> kLineEnds{"\n",       "\r",           "\v",          "\f",
                                                    "\xc2\x85", "\xe2\x80\xa8", "\xe2\x80\xa9"};

std::optional<std::string> next_line(std::istream& text) {
  std::string line;
  for (char next = 0; text.get(next);) {
    line += next;
    if (next == '\r' && text.peek() == '\n') text.ignore();
    for (const std::string_view end : kLineEnds) {
      if (next == end.back() && line.ends_with(end)) return line.erase(line.size() - end.size());
    }
    if (line.size() > kLongestNetworkLine)
      throw InputError(fmt::format("the line is longer than {} bytes", kLongestNetworkLine));
  }
  if (text.bad()) throw InputError("cannot read it");
  return line.empty() ? std::nullopt : std::optional(line);
}

std::vector<std::string> words_of(std::string_view text) {
  return absl::StrSplit(absl::string_view(text.data(), text.size()), absl::ByAnyChar(" \t,;\""),
                        absl::SkipEmpty());
}

// Spreadsheets part their cells with ';', and published lists begin comments with "; ". So that is a comment
// only where no word is due, and no network follows.
std::string_view without_comment(std::string_view line, size_t columns) {
  line = line.substr(0, line.find('#'));
  for (size_t at = line.find("; "); at != std::string_view::npos; at = line.find("; ", at + 1)) {
    const std::vector<std::string> rest = words_of(line.substr(at));
    const size_t before = words_of(line.substr(0, at)).size();
    if ((before == 0 || before == columns) && (rest.empty() || !Prefix::parse(rest.front())))
      return line.substr(0, at);
  }
  return line;
}

std::vector<std::string> row_in(std::string_view line, std::string_view example, size_t columns) {
  if (line.starts_with("\xff\xfe") || line.starts_with("\xfe\xff") ||
      line.find('\0') != std::string_view::npos)
    throw InputError("the file is saved as UTF-16, or is no text; save it as UTF-8");
  if (line.starts_with("\xef\xbb\xbf")) line.remove_prefix(3);
  line = without_comment(line, columns);
  std::vector<std::string> words = words_of(line);
  // A lone network after ';' may be in a second column, or in a comment.
  const bool is_unclear = columns == 1 && words_of(line.substr(0, line.find(';'))).empty();
  if (!words.empty() && (words.size() != columns || is_unclear)) {
    throw InputError(fmt::format("expected a network{}, like {:?}, found {:?}",
                                 columns > 1 ? " and a site" : "", example,
                                 line.substr(0, kMostQuotedBytes)));
  }
  return words;
}

}  // namespace

Prefix read_network(std::string_view word) {
  if (const std::optional<Prefix> network = Prefix::parse(std::string(word))) return *network;
  throw InputError(
      fmt::format("expected a network like 192.0.2.0/24 or 2001:db8::/48 with no bit set beyond its length, "
                  "or an address, found {:?}",
                  word.substr(0, kMostQuotedBytes)));
}

std::ifstream open_network_list(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file)
    throw InputError(
        fmt::format("{}: cannot read: {}", path.string(), std::generic_category().message(errno)));
  return file;
}

void read_network_list(std::istream& text, const std::string& name, std::string_view example,
                       absl::FunctionRef<void(NetworkRow, uint32_t)> take) {
  const size_t columns = words_of(example).size();
  uint32_t number = 1;
  try {
    for (; const std::optional<std::string> line = next_line(text); ++number) {
      if (number > kMostNetworkLines)
        throw InputError(fmt::format("a list has {} lines at most", kMostNetworkLines));
      if (const std::vector<std::string> row = row_in(*line, example, columns); !row.empty())
        take(row, number);
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}:{}: {}", name, number, error.what()));
  }
}

}  // namespace ff
