#include "control/config/toml_reader.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <fstream>
#include <map>
#include <set>
#include <sstream>
#include <system_error>

namespace ff {
namespace {

constexpr size_t kMostMistakesShown = 50;

const toml::node* node_of(const void* node) { return static_cast<const toml::node*>(node); }
size_t line_of(const toml::node& node) { return node.source().begin.line; }

std::string member_key(const std::string& parent, std::string_view key) {
  return parent.empty() ? std::string(key) : fmt::format("{}.{}", parent, key);
}

std::string describe(const toml::node& node) {
  if (const auto* text = node.as_string()) return fmt::format("the text {:?}", text->get().substr(0, 60));
  if (const auto* integer = node.as_integer()) return fmt::to_string(integer->get());
  if (const auto* real = node.as_floating_point()) return fmt::to_string(real->get());
  if (const auto* flag = node.as_boolean()) return fmt::to_string(flag->get());
  if (node.is_table()) return "a table";
  return node.is_array() ? "a list" : "a date or time";
}

std::optional<double> number_in(const toml::node* node) {
  if (node == nullptr) return std::nullopt;
  if (const auto* integer = node->as_integer()) return static_cast<double>(integer->get());
  return node->value_exact<double>();
}

// The library would spread a long list over lines, and give a table a heading. Keys must be plain words.
std::string inline_text(const toml::node& node) {
  std::vector<std::string> parts;
  if (const toml::array* list = node.as_array()) {
    for (const toml::node& element : *list) parts.push_back(inline_text(element));
    return fmt::format("[{}]", fmt::join(parts, ", "));
  }
  if (const toml::table* table = node.as_table()) {
    for (const auto& [key, member] : *table)
      parts.push_back(fmt::format("{} = {}", key.str(), inline_text(member)));
    return fmt::format("{{ {} }}", fmt::join(parts, ", "));
  }
  std::ostringstream text;
  // A literal string has no escapes, and the library would write a line feed into it as it is.
  const bool has_line_feed = node.value_or(std::string()).find('\n') != std::string::npos;
  text << toml::toml_formatter(
      node, has_line_feed ? toml::format_flags::none : toml::format_flags::allow_literal_strings);
  return text.str();
}

}  // namespace

struct TomlValue::Document {
  std::string name;
  toml::table root;
  std::set<const toml::node*> asked;
  std::set<const toml::node*> wrong;
  std::map<std::pair<size_t, std::string>, std::string> mistakes;  // By line and key.

  void refuse_unasked(const TomlValue& value);
};

TomlValue::TomlValue(Document* document, const void* node, std::string key, size_t line)
    : document_(document), node_(node), key_(std::move(key)), line_(line) {
  if (present()) line_ = line_of(*node_of(node_));
}

bool TomlValue::is_number() const { return present() && node_of(node_)->is_number(); }
bool TomlValue::is_text() const { return present() && node_of(node_)->is_string(); }
bool TomlValue::is_list() const { return present() && node_of(node_)->is_array(); }
bool TomlValue::is_table() const { return present() && node_of(node_)->is_table(); }

TomlValue TomlValue::operator[](std::string_view key) const {
  if (present() && !is_table()) expected("a table");
  const toml::node* member = is_table() ? node_of(node_)->as_table()->get(key) : nullptr;
  document_->asked.insert(member);
  return {document_, member, member_key(key_, key), line_};
}

std::vector<TomlValue> TomlValue::list() const {
  std::vector<TomlValue> elements;
  if (is_list()) {
    for (const toml::node& element : *node_of(node_)->as_array()) {
      elements.push_back({document_, &element, fmt::format("{}[{}]", key_, elements.size()), line_});
    }
  } else if (is_table()) {
    fail(fmt::format("expected a list; write [[{}]], with two brackets", key_));
  } else if (present()) {
    expected("a list in [brackets]");
  }
  return elements;
}

std::vector<TomlValue> TomlValue::list(size_t fewest, size_t most) const {
  std::vector<TomlValue> elements = list();
  if (!present() && fewest > 0) expected("a list");
  if (elements.size() < fewest || elements.size() > most) {
    fail(fmt::format("expected {} to {} entries, found {}", fewest, most, elements.size()));
    if (elements.size() > most)
      elements.erase(elements.begin() + static_cast<ptrdiff_t>(most), elements.end());
  }
  return elements;
}

std::vector<std::pair<std::string, TomlValue>> TomlValue::members() const {
  std::vector<std::pair<std::string, TomlValue>> result;
  if (is_table()) {
    for (const auto& member : *node_of(node_)->as_table()) {
      result.emplace_back(member.first.str(), (*this)[member.first.str()]);
    }
  } else if (present()) {
    expected("a table");
  }
  return result;
}

double TomlValue::number(double lowest, double highest, std::optional<double> fallback) const {
  if (!present() && fallback) return *fallback;
  const std::optional<double> value = number_in(node_of(node_));
  if (value && std::isfinite(*value) && *value >= lowest && *value <= highest) return *value;
  expected(fmt::format("a number from {} to {}", lowest, highest));
  return fallback.value_or(lowest);
}

int64_t TomlValue::integer(int64_t lowest, int64_t highest, std::optional<int64_t> fallback) const {
  if (!present() && fallback) return *fallback;
  // toml++ converts a float only if that loses nothing, but casts it before it checks.
  const std::optional<double> number = number_in(node_of(node_));
  const bool fits = number && (node_of(node_)->is_integer() || std::abs(*number) < 0x1p63);
  const std::optional<int64_t> value = fits ? node_of(node_)->value<int64_t>() : std::nullopt;
  if (value && *value >= lowest && *value <= highest) return *value;
  expected(fmt::format("a whole number from {} to {}", lowest, highest));
  return fallback.value_or(lowest);
}

bool TomlValue::flag(std::optional<bool> fallback) const {
  if (present() && node_of(node_)->is_boolean()) return node_of(node_)->as_boolean()->get();
  if (present() || !fallback) expected("true or false");
  return fallback.value_or(false);
}

TomlValue TomlValue::with_environment() const {
  TomlValue copy = *this;
  copy.expands_ = true;
  return copy;
}

std::string TomlValue::expand(std::string_view text) const {
  std::string expanded;
  for (size_t start = 0; expands_ && (start = text.find("${")) != std::string_view::npos;) {
    const size_t end = text.find('}', start);
    if (end == std::string_view::npos) break;
    const std::string name(text.substr(start + 2, end - start - 2));
    const char* value = std::getenv(name.c_str());
    if (value == nullptr) fail(fmt::format("the environment has no variable {:?}", name));
    expanded.append(text.substr(0, start)).append(value != nullptr ? value : "");
    text.remove_prefix(end + 1);
  }
  return expanded.append(text);
}

std::string TomlValue::text(std::optional<std::string_view> fallback) const {
  if (is_text()) return expand(node_of(node_)->as_string()->get());
  if (present() || !fallback) expected("text in quotes");
  return std::string(fallback.value_or(""));
}

size_t TomlValue::choice(const std::vector<std::string_view>& names, std::optional<size_t> fallback) const {
  if (!present() && fallback) return *fallback;
  const auto found = is_text() ? std::ranges::find(names, text()) : names.end();
  if (found != names.end()) return static_cast<size_t>(found - names.begin());
  expected(fmt::format("one of \"{}\"", fmt::join(names, "\", \"")));
  return fallback.value_or(0);
}

std::string TomlValue::table_text() const {
  std::string text;
  for (const auto& [key, member] : *node_of(node_)->as_table())
    text += fmt::format("{} = {}\n", key.str(), inline_text(member));
  return text;
}

void TomlValue::skip() const { document_->wrong.insert(node_of(node_)); }

void TomlValue::expected(std::string_view what) const {
  if (expands_ && is_text())
    return fail(fmt::format("expected {}, found {:?}", what, expand(node_of(node_)->as_string()->get())));
  fail(present() ? fmt::format("expected {}, found {}", what, describe(*node_of(node_)))
                 : fmt::format("missing; expected {}", what));
}

void TomlValue::fail(std::string_view problem) const {
  document_->wrong.insert(node_of(node_));
  document_->mistakes.try_emplace({line_, key_}, fmt::format("{}: {}", where(), problem));
}

std::string TomlValue::where() const {
  return fmt::format("{}:{}{}{}", document_->name, line_, key_.empty() ? "" : ": ", key_);
}

// It descends only into what the reader asked for.
void TomlValue::Document::refuse_unasked(const TomlValue& value) {
  if (value.is_list() && !wrong.contains(node_of(value.node_))) {
    for (const TomlValue& element : value.list()) refuse_unasked(element);
  }
  if (!value.is_table()) return;
  if (wrong.contains(node_of(value.node_)) && !value.key_.empty()) return;
  for (const auto& [key, node] : *node_of(value.node_)->as_table()) {
    const bool known = asked.contains(&node);
    const TomlValue member{this, &node, member_key(value.key_, key.str()), value.line_};
    known ? refuse_unasked(member) : member.fail("unknown key");
  }
}

TomlFile::TomlFile(const std::filesystem::path& path) : TomlFile(read_small_file(path), path.string()) {}

TomlFile::TomlFile(std::string_view text, const std::string& name)
    : document_(std::make_unique<TomlValue::Document>()) {
  document_->name = name;
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    throw InputError(fmt::format("{}:1: the file is saved as UTF-16; save it as UTF-8", name));
  }
  try {
    document_->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}:{}: {}", name, error.source().begin.line, error.description()));
  }
}

TomlFile::~TomlFile() = default;

TomlValue TomlFile::root() const {
  return {document_.get(), static_cast<const toml::node*>(&document_->root), "", 1};
}

void TomlFile::stop_on_mistakes() const {
  if (document_->mistakes.empty()) return;
  std::vector<std::string> lines;
  for (const auto& [place, message] : document_->mistakes) {
    if (lines.size() == kMostMistakesShown) {
      lines.push_back(fmt::format("and {} more", document_->mistakes.size() - kMostMistakesShown));
      break;
    }
    lines.push_back(message);
  }
  throw InputError(fmt::to_string(fmt::join(lines, "\n")));
}

void TomlFile::finish() const {
  document_->refuse_unasked(root());
  stop_on_mistakes();
}

std::string read_small_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxFileBytes + 1, '\0');
  file.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (file.good()) {
    throw InputError(fmt::format("{}: larger than the limit of {} bytes", path.string(), kMaxFileBytes));
  }
  if (!file.eof()) {
    throw InputError(
        fmt::format("{}: cannot read: {}", path.string(), std::generic_category().message(errno)));
  }
  return text.substr(0, static_cast<size_t>(file.gcount()));
}

}  // namespace ff
