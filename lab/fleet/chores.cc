#include "lab/fleet/chores.h"

#include <set>

#include "packet/time.h"

namespace ff::lab {
namespace {

constexpr int kWorkers = 6;
constexpr auto kRetry = 50ms;

}  // namespace

Chores::Chores() {
  for (int i = 0; i < kWorkers; ++i)
    workers_.emplace_back([this](const std::stop_token& stop) { serve(stop); });
}

Chores::~Chores() {
  for (std::jthread& worker : workers_) worker.request_stop();
}

void Chores::add(std::string subject, std::function<void()> work, bool due) {
  const std::scoped_lock lock(mutex_);
  chores_.push_back({std::move(subject), std::move(work), due});
  added_.notify_one();
}

std::vector<std::string> Chores::unfinished() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> lines;
  lines.reserve(chores_.size());
  for (const Chore& chore : chores_) {
    if (chore.due) lines.push_back(chore.subject + ": " + chore.failure);
  }
  return lines;
}

std::list<Chores::Chore>::iterator Chores::next() {
  const auto now = std::chrono::steady_clock::now();
  std::set<std::string_view> subjects;
  auto best = chores_.end();
  for (auto chore = chores_.begin(); chore != chores_.end(); ++chore) {
    if (!subjects.insert(chore->subject).second || chore->taken || chore->not_before > now) continue;
    if (best == chores_.end() || chore->not_before < best->not_before) best = chore;
  }
  return best;
}

void Chores::serve(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    auto chore = chores_.end();
    if (!added_.wait_for(lock, stop, kRetry, [&] { return (chore = next()) != chores_.end(); })) continue;
    if (stop.stop_requested()) return;
    chore->taken = true;
    lock.unlock();
    try {
      chore->work();
      lock.lock();
      chores_.erase(chore);
    } catch (const std::exception& error) {
      lock.lock();
      chore->taken = false;
      chore->failure = error.what();
      chore->not_before = std::chrono::steady_clock::now() + kRetry;
    }
  }
}

}  // namespace ff::lab
