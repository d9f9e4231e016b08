// A forwarder's process: the state machine joined to its sockets, its control plane and the routers.
#include "node/forwarder_node.h"

#include <spdlog/spdlog.h>

#include "fabric/offload/lent_routes.h"
#include "fabric/recovery/resumption.h"
#include "fabric/startup/startup_forwarder.h"
#include "io/clock.h"
#include "node/exit_deadline.h"
#include "node/export_watch.h"
#include "node/node.h"
#include "node/service_relay.h"

namespace ff {
namespace {

// After a withdrawal, the players have left when none has been heard for kQuiet.
constexpr Duration kQuiet = 300ms;
constexpr Duration kLongestGoodbye = 5s;
constexpr Duration kRetirePatience = 1s;
constexpr Duration kResumingSlice = 1ms;
// Few enough that their table entries are still in the cache when their turn comes.
constexpr size_t kPacketsPerCall = 256;

class ForwarderNode final : public PacketLoop::Node, ForwarderPorts {
 public:
  ForwarderNode(const ControlPlane::Joined& joined, ControlPlane& control, PacketLoop& loop, Link& link,
                Announcer& announcer, LedgerMemory* ledger, Origin origin)
      : control_(control),
        loop_(loop),
        link_(link),
        announcer_(announcer),
        ledger_(ledger),
        id_(joined.self.id),
        forwarder_(joined.settings, joined.self, joined.membership, *this, clock_now(), origin) {
    if (control.config().routing.kind == RoutingKind::kBird) exports_.emplace(control.config());
  }

  void on_datagrams(std::span<const Bytes> datagrams, Time now) override {
    forwarder_.on_datagrams(datagrams, now);
  }

  void on_packets(const Link::Batch& batch, Time now) override {
    last_heard_ = now;
    for (std::span<const MutableBytes> rest = batch.packets; !rest.empty(); now = clock_now()) {
      const std::span<const MutableBytes> some = rest.first(std::min(rest.size(), kPacketsPerCall));
      packets_.assign(some.begin(), some.end());
      forwarder_.on_player_packets(packets_, batch.received, now);
      rest = rest.subspan(some.size());
    }
    if (batch.drained) forwarder_.on_players_drained();
  }

  void send_urgent() override { forwarder_.send_urgent(); }

  void on_control(Time now) override {
    control_.update(forwarder_, announcer_.in_force(), now);
    if (leave_by_) forwarder_.set_draining(true);
  }

  void on_stop(Time now) override {
    is_hurried_ = leave_by_.has_value();  // A second signal ends the waits.
    leave_by_ = now + kLongestGoodbye;
    last_heard_ = now;
    forwarder_.set_draining(true);
  }

  std::optional<Time> tick(Time now) override {
    if (forwarder_.replaced()) {
      announce(Announcement::kWithdrawn, now);
      throw std::runtime_error(
          "this forwarder was removed, or another process has registered with its number");
    }
    follow_services();
    note_faults();
    if (players_have_left_) forwarder_.leave();
    const Time next = forwarder_.tick(now);
    if (!forwarder_.is_known_to_a_quorum()) control_.note_new();
    if (LentRoutes* lent = forwarder_.lent_routes()) {
      link_.offer_kernel(*lent, *forwarder_.flood_guard(), now);
      last_heard_ = std::max(last_heard_, lent->busy_at());
    }
    if (ReplyRelay* relay = forwarder_.reply_relay()) link_.offer_exit(*relay, id_, now);
    announce(leave_by_ ? Announcement::kWithdrawn : forwarder_.announcement(), now);
    if (is_hurried_ || forwarder_.has_left()) return std::nullopt;
    if (!leave_by_ || now < std::min(*leave_by_, last_heard_ + kQuiet)) return next;
    return std::exchange(players_have_left_, true) ? next : now;
  }

  bool in_large_fabric() const override { return forwarder_.in_large_fabric(); }
  void before_rest() override { forwarder_.before_rest(); }
  void on_overload() override { forwarder_.on_overload(); }
  void on_backlog() override { forwarder_.on_backlog(); }
  NodeId id() const override { return id_; }

  bool save_slice(Archive& archive, Revision known) override {
    if (leave_by_) throw std::runtime_error("this forwarder has been told to stop");
    const bool last = forwarder_.save_slice(archive, known);
    if (last) serialize(archive);
    loop_.flush();
    return last;
  }

  void abandon_handover() override { forwarder_.abandon_handover(); }

  Forwarder& forwarder() { return forwarder_; }

  void take_over(const Predecessor& predecessor) {
    predecessor.take_over(
        control_, [this] { return control_.joined().value().membership->revision; },
        [this](Archive& archive) {
          const bool last = forwarder_.load_slice(archive);
          if (last) serialize(archive);
          return last;
        });
  }

 private:
  void send_datagram(const Endpoint& to, Bytes datagram) override { loop_.send_datagram(to, datagram); }
  void knock(const Endpoint& to, Bytes datagram) override { loop_.knock(to, datagram); }
  void send_to_player(const IpAddress& player, Bytes packet) override {
    link_.send_to_player(player, packet);
  }
  LedgerMemory* ledger() override { return ledger_; }
  void change_membership(const MembershipChange& change) override { control_.change_membership(change); }

  // An address is announced only once it leads to this process.
  void follow_services() {
    if (!services_.tick(control_, link_, forwarder_.services())) return;
    const std::vector<IpAddress> addresses = addresses_of(control_.config().settings.services);
    announcer_.set_addresses(addresses);
    if (exports_) exports_->set_addresses(addresses);
  }

  void note_faults() {
    const std::optional<NetworkFault> fault = link_.fault();
    const std::string_view of_bird = exports_ ? exports_->fault() : "";
    forwarder_.set_fault(fault ? fault->reason : of_bird);
    if (exports_) forwarder_.set_route_doubt(exports_->doubt());
  }

  void serialize(Archive& archive) {
    compare_faults(archive, link_.total_fault());
    archive(link_);
    if (exports_) archive(*exports_);
  }

  void announce(Announcement announcement, Time now) {
    announcer_.announce(announcement, now);
    control_.note(announcement, now);
    if (announcement == logged_ || now < quiet_log_until_) return;
    spdlog::info("the route is {}", announcement_name(announcement));
    logged_ = announcement;
    quiet_log_until_ = now + 100ms;
  }

  ControlPlane& control_;
  PacketLoop& loop_;
  Link& link_;
  Announcer& announcer_;
  LedgerMemory* ledger_;
  NodeId id_;
  std::optional<ExportWatch> exports_;
  ServiceRelay services_;
  std::vector<Bytes> packets_;
  Time last_heard_;
  std::optional<Time> leave_by_;
  bool players_have_left_ = false;
  bool is_hurried_ = false;
  Announcement logged_ = Announcement::kWithdrawn;
  Time quiet_log_until_;
  Forwarder forwarder_;
};

class StartupNode final : public PacketLoop::Interim, Ports {
 public:
  StartupNode(ControlPlane& control, PacketLoop& loop, Link& link, Announcer& announcer, LedgerMemory* ledger)
      : control_(control),
        loop_(loop),
        link_(link),
        announcer_(announcer),
        ledger_(ledger),
        startup_(control.config().settings, control.config().node, *this, wall_clock(), clock_now()) {}

  void on_datagrams(std::span<const Bytes> datagrams, Time now) override {
    startup_.on_datagrams(datagrams, now);
    control_.note_heard(startup_.heard());
  }

  void on_packets(const Link::Batch& batch, Time now) override {
    packets_.assign(batch.packets.begin(), batch.packets.end());
    startup_.on_player_packets(packets_, batch.received, now);
  }

  Time tick(Time now) override {
    startup_.set_cluster_keys(control_.latest_keys());
    if (auto early = control_.take_early_membership()) startup_.on_membership(std::move(early), now);
    const Time next = startup_.tick(now);
    announcer_.announce(control_.is_too_early() ? Announcement::kWithdrawn : startup_.announcement(), now);
    resume_if_due();
    return next;
  }

  // Null unless the forwarder resumes.
  const Resumption* resumption() const { return resumes_ ? &std::get<Resumption>(*read_) : nullptr; }
  // It goes on passing packets while the forwarder reads its ledger.
  void hand_over(Forwarder& forwarder) {
    for (Time turn = clock_now(); resumes_ && forwarder.resume_some(clock_now());) {
      if (clock_now() < turn) continue;
      loop_.serve(*this);
      turn = clock_now() + kResumingSlice;
    }
    startup_.hand_over(forwarder, clock_now(), resumes_);
  }

 private:
  void resume_if_due() {
    if (resumes_ || !startup_.has_waited_for_etcd()) return;
    const std::shared_ptr<const Membership> saved = control_.saved_membership();
    if (!saved) return;
    if (startup_.has_heard_beyond(*saved))
      return say_why_not("the fabric has changed since it last read etcd");
    if (!read_) read_ = Resumption::read(control_.config().settings, control_.config().node, *saved, ledger_);
    if (const auto* why_not = std::get_if<std::string_view>(&*read_)) return say_why_not(*why_not);
    resumes_ = control_.resume(std::get<Resumption>(*read_).id);
    if (resumes_) spdlog::warn("etcd has not answered, so this forwarder resumes with what it last knew");
  }

  void say_why_not(std::string_view why) {
    if (std::exchange(why_not_, why) != why) spdlog::warn("this forwarder cannot resume: {}", why);
  }

  void knock(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_datagram(const Endpoint& to, Bytes datagram) override { loop_.send_datagram(to, datagram); }
  void send_to_player(const IpAddress& player, Bytes packet) override {
    link_.send_to_player(player, packet);
  }

  ControlPlane& control_;
  PacketLoop& loop_;
  Link& link_;
  Announcer& announcer_;
  LedgerMemory* ledger_;
  std::vector<Bytes> packets_;
  StartupForwarder startup_;
  std::optional<Resumption::OrWhyNot> read_;
  std::string_view why_not_;
  bool resumes_ = false;
};

std::unique_ptr<Link> make_link(const Config& config, Inheritance& inheritance, ForwarderPrograms& programs) {
  return config.players.value().kind == LinkKind::kUdp
             ? make_udp_forwarder_link(config, inheritance)
             : make_tun_forwarder_link(config, inheritance, programs);
}

}  // namespace

ForwarderWorker::ForwarderWorker(Config config, Inheritance& inheritance, ForwarderPrograms& programs,
                                 Signals signals, bool is_successor)
    : config_(std::move(config)),
      link_(make_link(config_, inheritance, programs)),
      loop_(config_, *link_, inheritance, std::move(signals)),
      ledger_(LedgerFile::open(config_, inheritance, is_successor)) {
  if (ledger_) config_.ledger = ledger_->id();
}

void ForwarderWorker::run(Announcer& announcer, std::optional<Predecessor> predecessor) {
  ControlPlane control(config_, predecessor ? std::optional(predecessor->id()) : std::nullopt, loop_.waker());
  // A predecessor still has the link and the route.
  auto startup =
      predecessor ? nullptr : std::make_unique<StartupNode>(control, loop_, *link_, announcer, ledger_.get());
  const std::optional<ControlPlane::Joined> joined = loop_.join(control, predecessor, startup.get());
  if (!joined) return;
  spdlog::info("forwarder {} of {} runs as node {}", config_.forwarder_number,
               config_.sites[config_.node.site], static_cast<uint32_t>(joined->self.id));
  ForwarderNode node(*joined, control, loop_, *link_, announcer, ledger_.get(),
                     {predecessor.has_value(), startup ? startup->resumption() : nullptr});
  if (predecessor) {
    node.take_over(*std::exchange(predecessor, std::nullopt));
    control.reload();  // The predecessor may have been told to, after this process had read the file.
  }
  if (startup) std::exchange(startup, nullptr)->hand_over(node.forwarder());
  ExitDeadline deadline;
  // The process's other forwarders may have yet to leave.
  const Duration for_others = config_.threads > 1 ? 2 * (kLongestGoodbye + kRetirePatience) : Duration{};
  deadline.set(for_others + ExitDeadline::kBeforePlayersAreReset);
  const PacketLoop::End end = loop_.run(node, control, &announcer);
  deadline.set(for_others + ExitDeadline::kSoon);
  if (end == PacketLoop::End::kHandedOver) return;
  if (!control.retire(kRetirePatience))
    return spdlog::warn("etcd did not hear that this forwarder has stopped");
  if (ledger_) ledger_->drop_bookmark();
}

void run_forwarder(const Config& config, Start start) {
  Inheritance inheritance;
  std::optional<Predecessor> predecessor;
  if (start == Start::kTakeOver) predecessor.emplace(config, inheritance);
  const std::unique_ptr<Announcer> announcer = Announcer::make(config, inheritance);
  ForwarderPrograms programs;
  ForwarderWorker(config, inheritance, programs, node_signals(), start == Start::kTakeOver)
      .run(*announcer, std::move(predecessor));
}

}  // namespace ff
