// Rule 7. A rebuild passes over homes that it cannot hear. Those may go on as a quorum of the old epoch, and
// know nothing of the connections that open since. But each host that the rebuild has listed knows of it. So
// the homes' "nobody has it" counts only once some host has said that it still accepts their epoch.
#pragma once

#include "fabric/node.h"

namespace ff {

class EpochCheck {
 public:
  // Asks a host, the nearest first, unless the last one still has time to answer. One that knows of a rebuild
  // answers only if it has the connection.
  void ask(Node& node, const Key& key, Revision epoch, msg::Query query);
  void on_answer() { stands_ = true; }

  // It also does if no host is left to ask.
  bool stands(const Node& node, const Key& key) const { return stands_ || next_host(node, key) == nullptr; }
  // Several hosts have left the question unanswered.
  bool is_in_doubt() const { return !stands_ && questions_ > kQuestionsBeforeDoubt; }
  // When the next host's turn comes, if that is still ahead.
  Duration rest(Time now) const { return !stands_ && ask_at_ > now ? ask_at_ - now : Duration::max(); }

  void serialize(Archive& archive) { archive(ask_at_, questions_, stands_); }

 private:
  static constexpr uint32_t kQuestionsBeforeDoubt = 2;

  Peer* next_host(const Node& node, const Key& key) const;

  Time ask_at_{};
  uint32_t questions_ = 0;
  bool stands_ = false;
};

}  // namespace ff
