// One worker's players: each connection from its first SYN to its sentence. No socket and no clock.
#pragma once

#include "lab/check/judge.h"
#include "lab/traffic/arrivals.h"
#include "lab/traffic/breakdown.h"
#include "lab/traffic/flood.h"
#include "lab/traffic/gateway.h"
#include "lab/traffic/progress.h"
#include "lab/traffic/slot_index.h"
#include "lab/traffic/talker.h"
#include "lab/traffic/tuples.h"

namespace ff::lab {

class Clients : private Gateway::Players {
 public:
  Clients(const Plan& plan, int worker, const World& world, Outlet& outlet, Time now);

  static size_t owner_of(ConnId conn, size_t workers) { return conn % workers; }

  // It must stay valid until the next call.
  void set_world(const World& world);
  // A packet that a node in `site` sent to a player.
  void receive(int site, Bytes packet, Time now) { gateway_.from_fabric(*world_, site, packet, now); }
  void receive(const Transit& transit, Time now) { gateway_.take(transit, now); }
  void observe(std::span<const Observation> observations, Time now);
  void advance(Time now);

  // After the clock has stopped: whether every connection has ended, or has had its time to.
  bool is_settled(Time now) const;
  // Sentences all that are left. The servers must have had their last word.
  void finish(Time now);

  const Progress& progress() const { return progress_; }
  Judge& judge() { return judge_; }
  const Breakdown& breakdown() const { return breakdown_; }

 private:
  enum class Phase : uint8_t {
    kFree,
    kConnecting,
    kWaiting,  // Open, but its lifetime runs only from time 0.
    kOpen,
    kClosing,
    kFinalExchange,
    kEnded,  // Kept to answer stragglers, and until its servers have had their say.
  };

  struct alignas(64) Client {
    Alarm phase_alarm;
    Alarm write_alarm;
    Alarm ends_alarm;
    Phase phase = Phase::kFree;
    bool is_standing = false;
    bool owns_tuple = false;
    bool is_followed = false;  // It has been reset, and the record of where it would have gone is not done.
    Tuple tuple;
    Talker talker;
    Time due = kNever;  // The next look at its phase.
    Duration life{};
    Story story;
  };

  void deliver(std::span<const Message> messages, Time now) override;
  void note_route(const Message& message, uint8_t site, Time now) override;
  void note_loss(const Message& message, Loss loss) override;

  uint32_t* ledger_entry(ConnId conn);
  uint32_t slot_of(ConnId conn);
  uint32_t slot_of(Tuple tuple);
  Tuples::Used choose_tuple(const Arrival& arrival, Time now);
  void open(const Arrival& arrival, Time now);
  void deliver(uint32_t slot, const Message& message, Time now);
  void observe(const Observation& seen, Time now);
  bool deliver_smoothly(uint32_t slot, const Message& message, Time now);
  static void note_long_wait(Client& client, Time now);
  void note_delivery(Story& story, const Delivery& delivery);
  Payloads payloads_of(const Client& client) const;
  void run_timers(Time now);
  Message& blank_message(const Client& client);
  void keep_filled(Time now);
  void send_filled(Time now);
  void ring(uint32_t slot, Time now);
  void apply(uint32_t slot, Time now);
  void send(const Message& message, Time now);
  void establish(Client& client, Time now);
  void end_life(Client& client, Time now);
  void follow(Client& client, Time now);
  void start_final_exchange(Client& client, Time now);
  void end(Client& client, Ending ending, Time now);
  void come_back(const Client& client, Time now);
  static bool awaits_word(const Story& story);
  void sentence(const Story& story);
  void release(uint32_t slot);
  void update_rtt(Client& client);
  void sweep(Time now);

  const Plan& plan_;
  const World* world_;
  uint32_t worker_;
  uint64_t seed_;
  Dice dice_;
  Judge judge_;
  Breakdown breakdown_;
  Gateway gateway_;
  Floods floods_;
  Arrivals arrivals_;
  std::vector<Tuples> tuples_;  // By group.
  Slots<Client> clients_;
  SlotIndex by_tuple_;
  // For each attempt ever made, its slot; after its sentence, only its first server.
  Slots<uint32_t> ledger_;
  SlotTimers<Client, &Client::phase_alarm> phase_timers_;
  SlotTimers<Client, &Client::write_alarm> write_timers_;
  SlotTimers<Client, &Client::ends_alarm> ends_timers_;
  std::array<Message, 64> filled_;  // By smooth ends, and not yet sent.
  size_t filled_count_ = 0;
  std::vector<uint32_t> guesses_;
  Effects effects_;
  Progress progress_;
  uint32_t swept_ = 0;  // Slots whose final exchange has begun.
  Time swept_at_ = kNever;
};

}  // namespace ff::lab
