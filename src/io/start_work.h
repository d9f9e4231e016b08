// Slow work that the packet thread must not wait for.
#pragma once

#include <future>

namespace ff {

// If the machine allows no more threads, that is the work's own failure, which its caller outlives.
template <typename Work>
std::future<std::invoke_result_t<Work>> start_work(Work work) {
  try {
    return std::async(std::launch::async, std::move(work));
  } catch (const std::system_error&) {
    std::promise<std::invoke_result_t<Work>> failed;
    failed.set_exception(std::current_exception());
    return failed.get_future();
  }
}

}  // namespace ff
