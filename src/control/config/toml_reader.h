// Strict reading of TOML. Every mistake is collected as "file:line: key: problem", and a key that nobody
// asked for is a mistake too.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace ff {

constexpr size_t kMaxFileBytes = size_t{1} << 20;

// The user's input is wrong. The message has one line for each mistake.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A place in a file, which may hold nothing. A getter that finds the wrong thing, or finds nothing and has
// no fallback, records the mistake and returns a value within its bounds, so that reading can go on.
class TomlValue {
 public:
  TomlValue operator[](std::string_view key) const;
  // The elements of a list, or the tables of `[[key]]`. None if it is absent.
  std::vector<TomlValue> list() const;
  std::vector<TomlValue> list(size_t fewest, size_t most) const;
  // The members of a table whose keys are the user's own.
  std::vector<std::pair<std::string, TomlValue>> members() const;

  // The same place, but ${NAME} in its text stands for that variable of the environment.
  TomlValue with_environment() const;

  bool present() const { return node_ != nullptr; }
  bool is_number() const;
  bool is_text() const;
  bool is_list() const;
  bool is_table() const;

  // Either may be written as an integer or a float.
  double number(double lowest, double highest, std::optional<double> fallback = {}) const;
  int64_t integer(int64_t lowest, int64_t highest, std::optional<int64_t> fallback = {}) const;
  bool flag(std::optional<bool> fallback = {}) const;
  std::string text(std::optional<std::string_view> fallback = {}) const;
  // The position of the text among `names`.
  size_t choice(const std::vector<std::string_view>& names, std::optional<size_t> fallback = {}) const;

  // A table as TOML, with a line for each key.
  std::string table_text() const;
  // Nothing in it counts as an unknown key.
  void skip() const;

  // Records a mistake here. Only the first one at each place is kept.
  void fail(std::string_view problem) const;
  // "file:line: key", for a message of the caller's own.
  std::string where() const;
  size_t line() const { return line_; }

 private:
  friend class TomlFile;
  struct Document;

  TomlValue(Document* document, const void* node, std::string key, size_t line);
  void expected(std::string_view what) const;
  std::string expand(std::string_view text) const;

  Document* document_;
  const void* node_;  // A toml::node; the library's header is too heavy to pass on.
  std::string key_;
  size_t line_;
  bool expands_ = false;
};

// It must outlive its values. The constructors throw InputError if the text is not TOML.
class TomlFile {
 public:
  explicit TomlFile(const std::filesystem::path& path);
  TomlFile(std::string_view text, const std::string& name);
  ~TomlFile();

  TomlValue root() const;
  // Throws InputError if a mistake has been recorded. For checks that need what was read so far.
  void stop_on_mistakes() const;
  // The same, and keys that were never asked for count as mistakes. Call it last.
  void finish() const;

 private:
  std::unique_ptr<TomlValue::Document> document_;
};

// Throws InputError if the file cannot be read or is larger than kMaxFileBytes.
std::string read_small_file(const std::filesystem::path& path);

}  // namespace ff
