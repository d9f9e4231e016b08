#include "node/handover.h"

#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <csignal>

#include "io/clock.h"

namespace ff {
namespace {

enum Source : uint8_t { kListener, kCaller };

constexpr Duration kStartPatience = 30s;  // The successor must read the fabric from etcd.
constexpr Duration kSlicePatience = 2s;
// Packets wait for this long if the successor hangs, and the node must not be declared dead for it.
constexpr Duration kConfirmationPatience = 500ms;

// It follows the format's version.
struct Welcome {
  NodeId id = NodeId::kNone;
  std::map<std::string, std::string> terms;
  Keys keys;
  std::vector<std::string> descriptor_names;
};

std::string describe(const LinkConfig& link) {
  return fmt::format("{} {} {} {}", static_cast<int>(link.kind), link.listen.to_string(), link.interface,
                     link.in_kernel);
}

// What the descriptors, the table and the registration rest on, by its key in the node's file.
std::map<std::string, std::string> terms_of(const Config& config) {
  std::string addresses;
  for (const Service& service : config.settings.services) {
    for (const IpAddress& address : service.addresses) addresses += address.to_string() + ' ';
  }
  return {{"sites", fmt::to_string(fmt::join(config.sites, " "))},
          {"etcd.prefix", config.etcd.prefix},
          {"service.addresses", addresses},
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
  for (const auto& [key, value] : terms_of(config)) {
    if (welcome.terms[key] == value) continue;
    throw InputError(fmt::format("{}: {}: differs from the running node's, so it takes a stop and a start",
                                 config.path.string(), key));
  }
  Config running = config;
  running.settings.keys = welcome.keys;
  check_reload(running, config);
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
  Parcel parcel = await();
  Archive archive(parcel.bytes);
  uint32_t version = 0;
  archive(version);
  if (version != kHandoverVersion) {
    throw std::runtime_error(
        fmt::format("the running node hands over in format version {}, and this program reads version {}",
                    version, kHandoverVersion));
  }
  Welcome welcome;
  archive(welcome);
  Archive::require(welcome.descriptor_names.size() == parcel.descriptors.size());
  check_fit(config, welcome);
  id_ = welcome.id;
  for (size_t index = 0; index < parcel.descriptors.size(); ++index) {
    inheritance.add(welcome.descriptor_names[index], std::move(parcel.descriptors[index]));
  }
}

Parcel Predecessor::await() const {
  readable_within(line_, kStartPatience);
  std::optional<Parcel> parcel = line_.receive();
  if (!parcel) throw std::runtime_error("the running node does not answer");
  return std::move(*parcel);
}

void Predecessor::take_over(absl::FunctionRef<Revision()> known,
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
}

Succession::Succession(const Config& config, Inheritance& inheritance, Estate& estate)
    : inheritance_(inheritance), estate_(estate) {
  try {
    listener_ =
        inheritance.open("handover", [&] { return ParcelLine::listen(handover_socket_name(config)); });
    poller_.watch(listener_.get(), kListener);
  } catch (const std::system_error& error) {
    spdlog::warn("no process will be able to take over from this one: {}", error.what());
  }
}

bool Succession::serve(const Config& config, Time now) {
  if (std::ranges::count(poller_.wait_until(now), kListener) > 0) welcome(config, now);
  try {
    const std::optional<Parcel> request = caller_ ? caller_->receive() : std::nullopt;
    return request && answer(*request, now);
  } catch (const std::exception& error) {
    hang_up(error.what());
    return false;
  }
}

void Succession::tick(Time now) {
  if (caller_ && now >= give_up_at_) hang_up("the other process has fallen silent");
}

void Succession::welcome(const Config& config, Time now) {
  try {
    ParcelLine line = ParcelLine::accept(listener_);
    if (caller_) throw std::runtime_error("another handover is under way");
    uint32_t version = kHandoverVersion;
    Welcome welcome{estate_.id(), terms_of(config), config.settings.keys};
    std::vector<int> descriptors;
    for (const auto& [name, descriptor] : inheritance_.all()) {
      welcome.descriptor_names.push_back(name);
      descriptors.push_back(descriptor.get());
    }
    Archive archive;
    archive(version, welcome);
    line.send(archive.saved(), descriptors);
    poller_.watch(line.fd(), kCaller);
    caller_ = std::move(line);
    give_up_at_ = now + kStartPatience;
  } catch (const std::exception& error) {
    // Any process on the host can call.
    if (now < quiet_log_until_) return;
    quiet_log_until_ = now + 1s;
    spdlog::warn("no handover: {}", error.what());
  }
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
  if (!readable_within(caller, kConfirmationPatience))
    spdlog::warn("the other process did not confirm in time");
  caller.stop_receiving();
  if (!caller.receive()) throw std::runtime_error("the other process has hung up");
}

void Succession::hang_up(std::string_view why) {
  spdlog::warn("the handover is off, and this process goes on: {}", why);
  caller_.reset();
  estate_.abandon_handover();
}

void start_successor(const Config& config) {
  // That is how the kernel names a program whose file has been replaced.
  const std::string own = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<std::string> words{std::string(absl::StripSuffix(own, " (deleted)")),
                                 config.role == Role::kAgent ? "agent" : "forwarder", "--config", config.path,
                                 "--take-over"};
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });

  std::signal(SIGCHLD, SIG_IGN);  // One that fails leaves no zombie.
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  const int error = posix_spawn(nullptr, arguments.front(), &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) spdlog::error("cannot start {}: {}", words.front(), std::generic_category().message(error));
}

}  // namespace ff
