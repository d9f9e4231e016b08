// The arrays that tables are made of. They come from the heap, unless the process has named a better source.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

namespace ff {

// Any thread may call it.
class ArraySource {
 public:
  virtual ~ArraySource() = default;
  // Aligned as the heap's memory is. Null if the heap is to serve.
  virtual void* take(size_t bytes) = 0;
  // Room for a copy of an array, which may be in the heap. Null if it is to stay where it is.
  virtual void* take_better(const void* start, size_t bytes) = 0;
  virtual void give_back(void* start, size_t bytes) = 0;
  virtual bool owns(const void* start) const = 0;
  // Gives back memory that was got ready in vain.
  virtual void tidy() = 0;

  // Set once at most, to a source that outlives every table.
  static inline std::atomic<ArraySource*> of_process = nullptr;
};

template <typename T>
class TableArray {
 public:
  static_assert(std::is_trivially_copyable_v<T> && alignof(T) == 1);

  TableArray() = default;
  explicit TableArray(uint32_t size, bool from_source = true) : size_(size) {
    if (from_source) items_ = take_from_source();
    if (items_ == nullptr) items_ = std::allocator<T>().allocate(size);
    std::uninitialized_value_construct_n(items_, size);
  }
  TableArray(TableArray&& other) noexcept { *this = std::move(other); }
  TableArray& operator=(TableArray&& other) noexcept {
    std::swap(items_, other.items_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~TableArray() { release(); }

  T* data() const { return items_; }
  uint32_t size() const { return size_; }
  T& operator[](uint32_t index) const { return items_[index]; }

  // Moves, if the source has a better place by now.
  void settle() {
    ArraySource* source = ArraySource::of_process;
    if (source == nullptr) return;
    if (T* better = static_cast<T*>(source->take_better(items_, size_ * sizeof(T)))) {
      std::uninitialized_copy_n(items_, size_, better);
      release();
      items_ = better;
    }
  }

 private:
  bool is_from_source() const {
    const ArraySource* source = ArraySource::of_process;
    return source != nullptr && source->owns(items_);
  }
  T* take_from_source() const {
    ArraySource* source = ArraySource::of_process;
    return source != nullptr ? static_cast<T*>(source->take(size_ * sizeof(T))) : nullptr;
  }
  void release() {
    if (items_ == nullptr) return;
    if (is_from_source()) return ArraySource::of_process.load()->give_back(items_, size_ * sizeof(T));
    std::allocator<T>().deallocate(items_, size_);
  }

  T* items_ = nullptr;
  uint32_t size_ = 0;
};

}  // namespace ff
