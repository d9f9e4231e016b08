#include "node/handover.h"

#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <systemd/sd-daemon.h>

#include <csignal>

#include "control/admin/handover_watch.h"
#include "control/config/key_file.h"
#include "io/clock.h"
#include "node/node.h"

namespace ff {
namespace {

enum Source : uint8_t { kListener, kCaller };

constexpr size_t kMaxCredentialBytes = 1024;
constexpr Duration kStartPatience = 30s;  // The successor must read the fabric from etcd.
constexpr Duration kSlicePatience = 2s;
// Packets wait for this long if the successor hangs, and the node must not be declared dead for it.
constexpr Duration kConfirmationPatience = 500ms;

// The running node begins with the format's version and a nonce. These two follow.
struct Credentials {
  std::vector<std::string> signatures;
  std::string nonce;
};
struct Welcome {
  std::vector<std::string> signatures;  // None, and nothing else, if the caller has no key of the node's.
  NodeId id = NodeId::kNone;
  std::map<std::string, std::string> terms;
  std::vector<std::string> descriptor_names;
};

// With the side and the socket's name in it, a signature cannot be sent back, or passed on to another node.
std::vector<std::string> sign(const Config& config, std::string_view side, const std::string& nonce) {
  return signatures(config.settings.keys.cluster,
                    fmt::format("{} at {}: {}", side, handover_socket_name(config), nonce));
}

std::string describe(const LinkConfig& link) {
  return fmt::format("{} {} {} {} {} {}", static_cast<int>(link.kind), link.listen.to_string(),
                     link.interface, link.uplink, link.generic, link.in_kernel);
}

constexpr const char* kServiceAddresses = "service.addresses";  // Empty if they are applied, and may change.

constexpr const char* kUnit = "unit";

std::string own_cgroups() { return read_small_file("/proc/self/cgroup"); }

// What the descriptors, the table and the registration rest on, by its key in the node's file.
std::map<std::string, std::string> terms_of(const Config& config) {
  std::string addresses;
  for (const Service& service : config.settings.services) {
    for (const IpAddress& address : service.addresses) addresses += address.to_string() + ' ';
  }
  return {{"sites", config.sites[config.node.site]},
          {"key_file", seed_fingerprint(config.settings.keys)},
          {"etcd.prefix", config.etcd.prefix},
          {kServiceAddresses, config.settings.service_change.is_applied ? "" : addresses},
          {"node.site", fmt::to_string(config.node.site)},
          {"node.wan_address", config.node.wan_address.to_string()},
          {"players", config.players ? describe(*config.players) : ""},
          {"forwarder.number", fmt::to_string(config.forwarder_number)},
          {"--threads", fmt::to_string(config.threads)},
          {"routing.kind", fmt::to_string(static_cast<int>(config.routing.kind))},
          {"agent", config.agent.name + ' ' + config.agent.state_dir.string()},
          {"servers", describe(config.agent.servers)}};
}

void check_fit(const Config& config, Welcome& welcome) {
  // systemd takes no main process from outside the unit, and would kill the routes' keeper, which is inside.
  if (welcome.terms.contains(kUnit) && welcome.terms[kUnit] != own_cgroups())
    throw InputError(
        "--take-over: the running node belongs to a systemd unit; run `flowfabric handover` instead");
  for (const auto& [key, value] : terms_of(config)) {
    if (welcome.terms[key] == value) continue;
    if (key == kServiceAddresses && (value.empty() || welcome.terms[key].empty())) continue;
    static const std::set<std::string> kOfTheTable{"agent", "etcd.prefix", "key_file", "node.site", "sites"};
    throw InputError(
        fmt::format("{}: {}: differs from the running node's, so it takes {}", config.path.string(), key,
                    config.role == Role::kAgent && kOfTheTable.contains(key)
                        ? "a drain of the host, a stop, `agent --leave` with the old file, and a start"
                        : "a stop and a start"));
  }
}

bool readable_within(const ParcelLine& line, Duration patience) {
  pollfd readable{.fd = line.fd(), .events = POLLIN};
  return poll(&readable, 1, static_cast<int>(patience / 1ms)) > 0;
}

}  // namespace

std::string handover_socket_name(const Config& config) {
  return "flowfabric/" + config.node.address.to_string();
}

Predecessor::Predecessor(const Config& config, Inheritance& inheritance)
    : line_(ParcelLine::connect(handover_socket_name(config))) {
  const Parcel greeting = await();
  Archive archive(greeting.bytes);
  uint32_t version = 0;
  archive(version);
  if (version != kHandoverVersion) {
    throw std::runtime_error(
        fmt::format("the running node hands over in format version {}, and this program reads version {}",
                    version, kHandoverVersion));
  }
  std::string nonce;
  archive(nonce);
  Credentials credentials{sign(config, "successor", nonce), fresh_nonce()};
  Archive reply;
  reply(credentials);
  line_.send(reply.saved());

  Parcel parcel = await();
  Welcome welcome;
  Archive{parcel.bytes}(welcome);
  if (!are_one_step_apart(welcome.signatures, sign(config, "predecessor", credentials.nonce))) {
    throw InputError(
        fmt::format("{}: key_file: is not the running node's key, or skips a step of `flowfabric key rotate`",
                    config.path.string()));
  }
  Archive::require(welcome.descriptor_names.size() == parcel.descriptors.size());
  check_fit(config, welcome);
  id_ = welcome.id;
  for (size_t index = 0; index < parcel.descriptors.size(); ++index) {
    inheritance.add(welcome.descriptor_names[index], std::move(parcel.descriptors[index]));
  }
}

void Predecessor::check_line() const {
  if (readable_within(line_, 0s)) throw std::runtime_error("the running node has called the handover off");
}

Parcel Predecessor::await() const {
  readable_within(line_, kStartPatience);
  std::optional<Parcel> parcel = line_.receive();
  if (!parcel) throw std::runtime_error("the running node does not answer");
  return std::move(*parcel);
}

void Predecessor::take_over(ControlPlane& control, absl::FunctionRef<Revision()> known,
                            absl::FunctionRef<bool(Archive&)> load) const {
  for (bool last = false; !last;) {
    Archive request;
    Revision revision = known();
    request(revision);
    line_.send(request.saved());
    const Parcel slice = await();
    Archive archive(slice.bytes);
    last = load(archive);
    archive.expect_end();
  }
  line_.send({});
  control.tell_handovers(&HandoverWatch::note_taken_over);
}

Succession::Succession(ControlPlane& control, Inheritance& inheritance, Estate& estate, Announcer* announcer)
    : control_(control), inheritance_(inheritance), estate_(estate), announcer_(announcer) {
  try {
    listener_ = inheritance.open("handover",
                                 [&] { return ParcelLine::listen(handover_socket_name(control.config())); });
    poller_.watch(listener_.get(), kListener);
  } catch (const std::system_error& error) {
    spdlog::warn("no process will be able to take over from this one: {}", error.what());
  }
}

bool Succession::serve(const Config& config, Time now) {
  try {
    const bool has_call = std::ranges::count(poller_.wait_until(now), kListener) > 0;
    hear_stranger(config, now);
    if (has_call) challenge();
  } catch (const std::exception& error) {
    stranger_.reset();
    if (now >= quiet_log_until_) {  // Any process on the host can call.
      quiet_log_until_ = now + 1s;
      spdlog::warn("no handover: {}", error.what());
    }
  }
  try {
    const std::optional<Parcel> request = caller_ ? caller_->receive() : std::nullopt;
    if (!request) return false;
    if (config.settings.keys.cluster != welcomed_with_.settings.keys.cluster ||
        config.backends != welcomed_with_.backends)
      throw std::runtime_error("this node has reloaded a change that the other process may lack");
    return answer(*request, now);
  } catch (const std::exception& error) {
    hang_up(error.what());
    return false;
  }
}

void Succession::tick(Time now) {
  if (caller_ && now >= give_up_at_) hang_up("the other process has fallen silent");
}

void Succession::challenge() {
  Stranger stranger{ParcelLine::accept(listener_), fresh_nonce()};
  uint32_t version = kHandoverVersion;
  Archive greeting;
  greeting(version, stranger.nonce);
  stranger.line.send(greeting.saved());
  poller_.watch(stranger.line.fd(), kCaller);
  stranger_ = std::move(stranger);
}

void Succession::hear_stranger(const Config& config, Time now) {
  if (!stranger_) return;
  if (const std::optional<Parcel> reply = stranger_->line.receive(kMaxCredentialBytes))
    welcome(config, std::exchange(stranger_, std::nullopt).value(), *reply, now);
}

void Succession::welcome(const Config& config, Stranger stranger, const Parcel& reply, Time now) {
  Credentials credentials;
  Archive{reply.bytes}(credentials);
  Welcome welcome;
  Archive archive;
  if (!are_one_step_apart(credentials.signatures, sign(config, "successor", stranger.nonce))) {
    archive(welcome);
    stranger.line.send(archive.saved());
    throw std::runtime_error("the other process does not have this node's key");
  }
  if (caller_) throw std::runtime_error("another handover is under way");
  welcome = {sign(config, "predecessor", credentials.nonce), estate_.id(), terms_of(config)};
  if (secure_getenv("NOTIFY_SOCKET") != nullptr && !config.is_supervised)
    welcome.terms[kUnit] = own_cgroups();
  std::vector<int> descriptors;
  for (const auto& [name, descriptor] : inheritance_.all()) {
    welcome.descriptor_names.push_back(name);
    descriptors.push_back(descriptor.get());
  }
  archive(welcome);
  stranger.line.send(archive.saved(), descriptors);
  caller_ = std::move(stranger.line);
  welcomed_with_ = config;
  control_.tell_handovers(&HandoverWatch::note_call);
  give_up_at_ = now + kStartPatience;
}

bool Succession::answer(const Parcel& request, Time now) {
  const ParcelLine& caller = caller_.value();
  Revision known = Revision::kNone;
  Archive{request.bytes}(known);
  Archive slice;
  const bool last = estate_.save_slice(slice, known);
  caller.send(slice.saved());
  give_up_at_ = now + kSlicePatience;
  if (!last) return false;
  await_confirmation();
  sd_notifyf(0, "MAINPID=%d", caller.peer());
  spdlog::info("process {} has taken over; packets waited for {:.1f} ms", caller.peer(),
               std::chrono::duration<double, std::milli>(clock_now() - now).count());
  return true;
}

// Either the confirmation is here after stop_receiving(), or sending it fails. So only one process goes on.
void Succession::await_confirmation() const {
  const ParcelLine& caller = caller_.value();
  bool has_answered = false;
  for (const Time end = clock_now() + kConfirmationPatience; !has_answered && clock_now() < end;) {
    keep_route();
    has_answered = readable_within(caller, kAnnounceEvery / 2);
  }
  if (!has_answered) spdlog::warn("the other process did not confirm in time");
  caller.stop_receiving();
  if (!caller.receive()) throw std::runtime_error("the other process has hung up");
}

// It must not throw, since the successor may have confirmed. Whichever process goes on meets the error again.
void Succession::keep_route() const {
  try {
    if (announcer_ != nullptr) announcer_->repeat(clock_now());
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}", error.what());
  }
}

void Succession::hang_up(std::string_view why) {
  spdlog::warn("the handover is off, and this process goes on: {}", why);
  control_.tell_handovers([why = std::string(why)](HandoverWatch& watch) { watch.note_refusal(why); });
  caller_.reset();
  estate_.abandon_handover();
}

void compare_faults(Archive& archive, std::string_view fault) {
  bool predecessor_serves = fault.empty();
  archive(predecessor_serves);
  if (predecessor_serves && !fault.empty())
    throw std::runtime_error(
        fmt::format("unlike the running node, this process cannot carry players: {}", fault));
}

// systemd waits only for a main process that is its own child when it is named. It kills any other at a stop.
void leave_parent() {
  if (checked(fork(), "cannot leave the running node") != 0) _exit(0);
}

void report_failure(std::string_view why, int to) {
  send(to, why.data(), why.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

void start_successor(ControlPlane& control) {
  std::signal(SIGCHLD, SIG_IGN);  // It leaves no zombie.
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) < 0)
    return spdlog::error("cannot start a successor: {}", std::generic_category().message(errno));
  const Descriptor report(ends[1]);
  struct stat about{};
  fstat(report.get(), &about);
  control.tell_handovers([own = std::make_shared<Descriptor>(ends[0]), inode = about.st_ino](
                             HandoverWatch& watch) { watch.follow(std::move(*own), inode); });
  start_node(control.config(), {"--take-over", "--leave-parent", "--report"}, &report);
}

const std::filesystem::path& installed_program() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  static const auto path = std::filesystem::absolute(reinterpret_cast<const char*>(getauxval(AT_EXECFN)));
  return path;
}

std::optional<pid_t> start_node(const Config& config, const std::vector<std::string>& options,
                                const Descriptor* report) {
  std::vector<std::string> words{installed_program(), config.role == Role::kAgent ? "agent" : "forwarder",
                                 "--config", config.path};
  if (config.follows_pods) words.emplace_back("--kubernetes");
  words.insert(words.end(), options.begin(), options.end());
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });

  pid_t started = 0;
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (report != nullptr) posix_spawn_file_actions_adddup2(&actions, report->get(), kReportDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kReportDescriptor + (report != nullptr ? 1 : 0));
  const int error = posix_spawn(&started, arguments.front(), &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error == 0) return started;
  const std::string why =
      fmt::format("cannot start {}: {}", words.front(), std::generic_category().message(error));
  spdlog::error("{}", why);
  if (report != nullptr) report_failure(why, report->get());
  return std::nullopt;
}

}  // namespace ff
