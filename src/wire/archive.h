// Carries a state machine's fields to the process that takes over from this one. One list of fields serves
// for saving and for loading. A node's parts and its counters go by name, so a release can add or drop one
// and still take over from the last. One that changes a part's own list raises kHandoverVersion.
#pragma once

#include <map>
#include <optional>
#include <ranges>
#include <stdexcept>
#include <string>

#include "packet/time.h"
#include "wire/codec.h"

namespace ff {

constexpr uint32_t kHandoverVersion = 9;

template <typename Part>
struct Named {
  std::string name;
  Part& part;
};
template <typename Part>
Named(const char*, Part&) -> Named<Part>;

class Archive {
 public:
  // For saving.
  Archive() = default;
  // For loading. `saved` must outlive it, and any Bytes that are loaded from it.
  explicit Archive(Bytes saved) : reader_(saved) {}

  bool loading() const { return reader_.has_value(); }
  Bytes saved() { return writer_.bytes(); }

  // Loading throws if the bytes run out or do not fit a field.
  template <typename... Fields>
  void operator()(Fields&... fields) {
    (serialize(fields), ...);
  }
  // Loading passes over a part that is not named here, and leaves as it is one that was not saved.
  template <typename... Parts>
  void by_name(Named<Parts>... parts) {
    std::map<std::string, Bytes> saved_parts;
    if (loading()) {
      serialize(saved_parts);
    } else {
      count(sizeof...(parts));
    }
    (carry_named(parts.name, parts.part, saved_parts), ...);
  }
  // How many elements follow: `size` when saving.
  size_t count(size_t size) {
    serialize(size);
    return size;
  }
  void expect_end() const { require(reader_ && reader_->empty()); }
  static void require(bool sound) {
    if (!sound) throw std::runtime_error("the state that was handed over is damaged");
  }

 private:
  template <typename T>
  void serialize(T& value) {
    if constexpr (requires { value.serialize(*this); }) {
      value.serialize(*this);
    } else if constexpr (codec::Number<T> || std::is_same_v<T, Flow> || std::is_same_v<T, Endpoint> ||
                         std::is_same_v<T, Bytes>) {
      reader_ ? reader_->get(value) : writer_.put(value);
      require(!reader_ || reader_->ok());
    } else if constexpr (requires { typename T::mapped_type; }) {
      carry_map(value);
    } else if constexpr (std::ranges::range<T>) {
      carry_sequence(value);
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->serialize(field); });
    }
  }

  void serialize(char& letter) { carry_as<uint8_t>(letter); }
  void serialize(Duration& duration) {
    Duration::rep ticks = duration.count();
    carry_as<uint64_t>(ticks);
    duration = Duration{ticks};
  }
  void serialize(Time& time) {
    Duration since = time.time_since_epoch();
    serialize(since);
    time = Time{since};
  }
  template <typename T>
  void serialize(std::optional<T>& maybe) {
    if (count(maybe ? 1 : 0) == 0) return maybe.reset();
    serialize(maybe ? *maybe : maybe.emplace(T{}));
  }
  template <typename First, typename Second>
  void serialize(std::pair<First, Second>& pair) {
    (*this)(pair.first, pair.second);
  }

  template <typename Part>
  void carry_named(std::string& name, Part& part, const std::map<std::string, Bytes>& saved_parts) {
    if (!loading()) {
      Archive own;
      own(part);
      Bytes bytes = own.saved();
      (*this)(name, bytes);
    } else if (const auto found = saved_parts.find(name); found != saved_parts.end()) {
      Archive own(found->second);
      own(part);
      own.expect_end();
    }
  }

  template <typename Unsigned, typename T>
  void carry_as(T& value) {
    auto bits = static_cast<Unsigned>(value);
    serialize(bits);
    value = static_cast<T>(bits);
  }

  template <typename T>
  void carry_sequence(T& elements) {
    if constexpr (requires { elements.resize(0); }) {
      const size_t size = count(elements.size());
      require(!reader_ || size <= reader_->rest().size());
      elements.resize(size);
    }
    for (auto& element : elements) serialize(element);
  }

  template <typename T>
  void carry_map(T& map) {
    std::vector<std::pair<typename T::key_type, typename T::mapped_type>> entries(map.begin(), map.end());
    carry_sequence(entries);
    if (loading()) map = T(entries.begin(), entries.end());
  }

  Writer writer_;
  std::optional<Reader> reader_;
};

}  // namespace ff
