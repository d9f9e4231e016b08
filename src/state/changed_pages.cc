#include "state/changed_pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <tuple>

#include "io/descriptor.h"

namespace ff {
namespace {

// Each page whose neighbours have other rights counts as a mapping, and a process may have about 65,000. So a
// very large table has larger pages.
constexpr size_t kMostWatchedPages = 1 << 15;

std::vector<ChangedPages*> page_watchers;
struct sigaction earlier_fault_action;

}  // namespace

ChangedPages::ChangedPages(MutableBytes memory)
    : memory_(memory),
      page_bytes_(std::max<size_t>(sysconf(_SC_PAGESIZE), std::bit_ceil(memory.size() / kMostWatchedPages))),
      is_noted_(memory.size() / page_bytes_ + 1) {
  pages_.reserve(is_noted_.size());
  checked(mprotect(memory.data(), memory.size(), PROT_READ), "cannot watch the table's pages");
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO;
  action.sa_sigaction = [](int, siginfo_t* fault, void*) { on_fault(static_cast<uint8_t*>(fault->si_addr)); };
  if (page_watchers.empty()) sigaction(SIGSEGV, &action, &earlier_fault_action);
  page_watchers.push_back(this);
}

ChangedPages::~ChangedPages() {
  std::erase(page_watchers, this);
  if (page_watchers.empty()) sigaction(SIGSEGV, &earlier_fault_action, nullptr);
}

void ChangedPages::on_fault(const uint8_t* address) {
  for (ChangedPages* watcher : page_watchers) {
    const auto at =
        reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(watcher->memory_.data());
    if (at < watcher->memory_.size() && !watcher->is_noted_[at / watcher->page_bytes_])
      return watcher->note_page(at / watcher->page_bytes_);
  }
  sigaction(SIGSEGV, &earlier_fault_action, nullptr);
  std::ignore = raise(SIGSEGV);
}

void ChangedPages::note_page(size_t page) {
  if (is_noted_[page]) return;
  is_noted_[page] = true;
  pages_.push_back(page);
  const size_t at = page * page_bytes_;
  mprotect(&memory_[at], std::min(page_bytes_, memory_.size() - at), PROT_READ | PROT_WRITE);
}

void ChangedPages::note(MutableBytes part) {
  const auto first = static_cast<size_t>(part.data() - memory_.data());
  for (size_t page = first / page_bytes_; page * page_bytes_ < first + part.size(); ++page) note_page(page);
}

std::vector<MutableBytes> ChangedPages::take() {
  std::ranges::sort(pages_);
  std::vector<MutableBytes> runs;
  for (const size_t page : pages_) {
    is_noted_[page] = false;
    const size_t at = page * page_bytes_;
    if (runs.empty() || std::to_address(runs.back().end()) != &memory_[at])
      runs.emplace_back(&memory_[at], 0);
    runs.back() = {runs.back().data(), runs.back().size() + std::min(page_bytes_, memory_.size() - at)};
  }
  pages_.clear();
  for (const MutableBytes run : runs)
    checked(mprotect(run.data(), run.size(), PROT_READ), "cannot watch the table's pages");
  return runs;
}

}  // namespace ff
