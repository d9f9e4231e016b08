// The packet thread's side of kernel/growing_map.h. A larger map takes up to a second to make, so another
// thread does that. It is then given to the programs, and only then used by them and by us alike.
#pragma once

#include <spdlog/spdlog.h>

#include <future>

#include "io/bpf_object.h"
#include "io/start_work.h"
#include "kernel/host_maps.h"
#include "packet/time.h"
#include "table/once.h"

namespace ff {

template <typename Key, typename Value>
class GrowingMap {
 public:
  GrowingMap(BpfObject& programs, Inheritance& inheritance, const std::string& name)
      : name_(name),
        inheritance_(inheritance),
        larger_(programs.map<uint32_t, int>(("more_" + name + "_map").c_str())),
        count_(programs.share<uint32_t>(("count_" + name + "_map").c_str()).front()),
        maps_{programs.map<Key, Value>(("first_" + name + "_map").c_str())} {
    while (inheritance.all().contains(next_name()))
      maps_.emplace_back(inheritance.all().at(next_name()).get());
  }

  // A predecessor may have added a map after it had passed on its descriptors. Its entries are lost.
  void take_over() const { store_once(count_, static_cast<uint32_t>(maps_.size() - 1)); }

  std::optional<Value> find(const Key& key) const {
    for (auto map = maps_.rbegin(); map != maps_.rend(); ++map) {
      if (const std::optional<Value> found = map->find(key)) return found;
    }
    return std::nullopt;
  }
  bool try_put(const Key& key, const Value& value) const {
    if (!maps_.back().try_put(key, value)) return false;
    erase_older(key);
    return true;
  }
  void put_all(const BpfBatch<Key, Value>& batch) const {
    maps_.back().put_all(batch);
    for (const Key& key : batch.keys) erase_older(key);
  }
  void erase(const Key& key) const {
    erase_older(key);
    maps_.back().erase(key);
  }

  size_t room() const { return room_of(maps_.size() - 1); }
  bool is_growing() const { return work_.valid(); }
  // Takes a step towards having room for so many entries.
  void grow_for(size_t entries, Time now) {
    if (is_growing()) return finish_work(now);
    if (entries < room() / 4 * 3 || maps_.size() > bpf::kMostLargerMaps || now < grows_from_) return;
    work_ = start_work([this, size = room_of(maps_.size())] {
      made_.emplace(checked_bpf(
          bpf_map_create(BPF_MAP_TYPE_LRU_HASH, name_.c_str(), sizeof(Key), sizeof(Value), size, nullptr),
          "cannot make a larger map of flows"));
      return Step::kMade;
    });
  }

 private:
  enum class Step : uint8_t { kMade, kGiven };

  static uint32_t room_of(size_t number) { return bpf::kFirstKnownFlows << (2 * number); }
  std::string next_name() const { return name_ + std::to_string(maps_.size()); }
  void erase_older(const Key& key) const {
    for (const BpfMap<Key, Value>& map : std::span(maps_).first(maps_.size() - 1)) map.erase(key);
  }

  // An agent that hands over begins no further step.
  void finish_work(Time now) {
    if (work_.wait_for(0s) != std::future_status::ready) return;
    try {
      if (work_.get() == Step::kMade) {
        work_ = start_work([this, place = static_cast<uint32_t>(maps_.size() - 1)] {
          larger_.put(place, made_.value().get());
          return Step::kGiven;
        });
        return;
      }
      const std::string name = next_name();
      maps_.emplace_back(made_.value().get());
      inheritance_.add(name, std::move(made_.value()));
      take_over();
    } catch (const std::runtime_error& error) {
      spdlog::warn("some connections pass through user space: {}", error.what());
      grows_from_ = now + 1min;
    }
    made_.reset();
  }

  const std::string name_;
  Inheritance& inheritance_;  // It owns the larger maps.
  BpfMap<uint32_t, int> larger_;
  uint32_t& count_;
  std::vector<BpfMap<Key, Value>> maps_;  // The largest is the last.
  Time grows_from_{};
  std::optional<Descriptor> made_;
  std::future<Step> work_;
};

}  // namespace ff
