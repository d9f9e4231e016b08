// Holds each connection's story against the four promises, and adds it to the figures.
#pragma once

#include "lab/check/figures.h"
#include "lab/check/history.h"

namespace ff::lab {

// Adds a game server's or the relay's word to a story.
void add_to_story(Story& story, const Observation& seen, const Record& record);

class Judge {
 public:
  Judge(const Scenario& scenario, bool keep_history) : scenario_(scenario), keep_history_(keep_history) {}

  // Examples give their times from here.
  void set_zero(Time zero) { zero_ = zero; }

  // For every observation of packets, also after the connection's sentence. `first` is its first server.
  void check_server(const Observation& seen, ServerId first, const Record& record);
  // The same before its sentence. Only then is it known whether a UDP flow had ended.
  void check_server(const Observation& seen, const Story& story, const Record& record) {
    check_server(seen, story.is_udp ? seen.server : story.server, record);
  }
  // Once for each attempt, when it has ended and its servers have had their say.
  void sentence(const Story& story, const Record& record);

  Figures& figures() { return figures_; }
  History& history() { return history_; }

 private:
  using Symptom = KnownIssue::Symptom;
  // What a violation looks like. One with no symptom cannot pass for a known issue.
  struct Sign {
    std::optional<Symptom> symptom;
    std::string_view known_issue;      // If the checker recognises it.
    std::vector<History::Wait> waits;  // Those that were too long.
  };

  void note_doubled(const Observation& seen, const Record& record);
  void note_misrouted(const Observation& seen, ServerId first, const Record& record);
  bool judge_other_servers(const Story& story, const Record& record);
  void judge_setup(const Story& story, const Record& record);
  void judge_refusal(const Story& story, const Record& record);
  bool judge_fate(const Story& story, const Record& record);
  void judge_doomed(const Story& story, Time died, const Record& record);
  bool judge_overstay(const Story& story, const Record& record);
  void judge_reset(const Story& story, const Record& record);
  void judge_hung(const Story& story, const Record& record);
  void judge_survivor(const Story& story, const Record& record);
  void charge(Count violation, std::optional<Reason> excuse, const Story& story, const Record& record,
              const Sign& sign);
  void note_wait(const Story& story, std::string_view figure, History::Wait wait);
  uint64_t count_if_known(const Story& story, const Sign& sign);
  bool note_wrong(std::vector<std::string>& examples, std::string_view title, const Story& story,
                  const Record& record, const Sign& sign);

  const Scenario& scenario_;
  bool keep_history_;
  Time zero_ = kNever;
  std::optional<Reason> excuse_;  // Given to the story in hand.
  std::optional<Count> violation_;
  Figures figures_;
  History history_;
};

}  // namespace ff::lab
