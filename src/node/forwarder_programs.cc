#include "node/forwarder_programs.h"

#include <sodium.h>

#include "io/tcx.h"
#include "packet/readers.h"

extern "C" const uint8_t ff_bpf_forwarder[], ff_bpf_forwarder_end[];

namespace ff {
namespace {

Descriptor make_piece() {
  const bpf_map_create_opts options{.sz = sizeof(options), .map_flags = BPF_F_MMAPABLE};
  return Descriptor(checked_bpf(bpf_map_create(BPF_MAP_TYPE_ARRAY, "routes", sizeof(uint32_t),
                                               sizeof(LentRoute), bpf::kSlotsOfAPiece, &options),
                                "cannot make the kernel's table of routes (it takes CAP_BPF, CAP_NET_ADMIN, "
                                "CAP_PERFMON and Linux 5.17)"));
}

// Its pieces lie side by side in this process's memory.
class PiecedTable : public RouteTable {
 public:
  PiecedTable(BpfMap<uint32_t, int> all, uint32_t first, size_t size)
      : all_(all), memory_(Mapping::anonymous(size * sizeof(LentRoute))) {
    constexpr size_t kPieceBytes = bpf::kSlotsOfAPiece * sizeof(LentRoute);
    slots = {reinterpret_cast<LentRoute*>(memory_.bytes().data()), size};
    number = first;
    std::vector<Descriptor> made;
    for (uint32_t piece = 0; piece < size / bpf::kSlotsOfAPiece; ++piece) {
      const int map = made.emplace_back(make_piece()).get();
      memory_.cover(piece * kPieceBytes, map, kPieceBytes);
      pieces_.add(first + piece, map);
    }
    all_.put_all(pieces_);
  }
  PiecedTable(const PiecedTable&) = delete;
  PiecedTable& operator=(const PiecedTable&) = delete;
  ~PiecedTable() {
    for (const uint32_t piece : pieces_.keys) all_.erase(piece);
  }

 private:
  BpfMap<uint32_t, int> all_;
  BpfBatch<uint32_t, int> pieces_;
  Mapping memory_;
};

}  // namespace

BpfObject& ForwarderPrograms::object() {
  const std::scoped_lock lock(mutex_);
  if (object_) return *object_;
  const size_t places = size_t{threads_} * LentHost::kPlaces;
  const std::map<std::string, size_t> sizes{{"control_map", threads_},
                                            {"source_map", threads_},
                                            {"hosts_map", places},
                                            {"hops_map", places},
                                            {"sieves_map", threads_},
                                            {"guarded_map", threads_},
                                            {"shed_tuples_map", size_t{threads_} * ShedTuples::kRows},
                                            {"routes_map", threads_ * bpf::kPiecesOfAThread}};
  auto loaded = std::make_unique<BpfObject>(Bytes{ff_bpf_forwarder, ff_bpf_forwarder_end}, sizes, none_,
                                            make_piece().get());
  choice_ = loaded->share<bpf::ThreadChoice>("choice_map").data();
  cards_ = loaded->share<bpf::Cards>("cards_map").data();
  controls_ = loaded->share<SlotsControl>("control_map");
  sources_ = loaded->share<TunnelSource>("source_map");
  hosts_ = loaded->share<LentHost>("hosts_map");
  rules_ = {loaded->share<LentRules>("lent_rules_map").data(),
            loaded->share<ServiceRange>("rule_ranges_map")};
  sieves_ = loaded->share<FloodSieve>("sieves_map");
  shed_tuples_ = loaded->share<ShedTuples>("shed_tuples_map");
  guarded_ = loaded->share<GuardedAddresses>("guarded_map");
  randombytes_buf(&choice_->seed, sizeof(choice_->seed));
  choice_->threads = threads_;
  for (SlotsControl& control : controls_) control.seed = choice_->seed;
  return *(object_ = std::move(loaded));
}

RouteMemory ForwarderPrograms::memory_of(uint16_t thread) {
  object();
  return {{&controls_[thread]},
          hosts_.subspan(size_t{thread} * LentHost::kPlaces, LentHost::kPlaces),
          &sources_[thread],
          {},
          thread == 0 ? rules_ : KernelRules()};
}

ForwarderPrograms::Table ForwarderPrograms::make_table(uint16_t thread, uint32_t generation, size_t slots) {
  return std::make_shared<PiecedTable>(object().map<uint32_t, int>("routes_map"),
                                       thread * bpf::kPiecesOfAThread + generation % 2 * bpf::kPiecesOfATable,
                                       slots);
}

unsigned ForwarderPrograms::attach(const TunDevice& tun) {
  const BpfObject& programs = object();
  const std::scoped_lock lock(mutex_);
  const unsigned device = tun.restore();
  if (threads_ > 1) tun.steer_by(programs.program("steering"));
  attach_tc(device, TcHook::kEgress, programs.program("tunnelling"), "the TUN device");
  return device;
}

void ForwarderPrograms::attach_to_card(const Descriptor& place, unsigned card) {
  replace_xdp(place, object().program("tunnelling_at_card"));
  store_once<uint32_t>(cards_->with_xdp, card);
}

void ForwarderPrograms::guard_cards(const std::map<unsigned, Device>& devices) {
  const std::scoped_lock lock(mutex_);
  if (!object_) return;
  std::erase_if(guarded_cards_, [&](const auto& card) { return !devices.contains(card.first); });
  // Adding and removing that program holds up every other change of the machine's network, so it takes a
  // flood.
  if (load_once(cards_->flooded_threads) == 0) return;
  for (const uint32_t& noted : cards_->with_players) {
    const auto card = devices.find(load_once(noted));
    if (card != devices.end() && card->second.has_arp && !guarded_cards_.contains(card->first))
      guarded_cards_[card->first] =
          TcxList{card->first, TcHook::kIngress}.link_first(object_->program("shedding"));
  }
}

void ForwarderPrograms::note_flood(uint16_t thread, bool is_flooded) const {
  const std::atomic_ref threads(cards_->flooded_threads);
  if (((threads.load() >> thread & 1) != 0) != is_flooded) threads ^= uint64_t{1} << thread;
}

SieveMemory ForwarderPrograms::sieve_of(uint16_t thread) const {
  return {&sieves_[thread], &shed_tuples_[size_t{thread} * ShedTuples::kRows], &guarded_[thread],
          choice_->seed};
}

void ForwarderPrograms::note_reader(uint16_t thread, Bytes packet) const {
  if (threads_ == 1) return;
  const Packet read = parse_packet(packet, Direction::kToServer);
  // An odd packet's queue is not chosen by its ports.
  if (read.kind > PacketKind::kUdp || read.bytes.size() != packet.size() ||
      (read.flow.is_v4() ? packet[0] != headers::kPlainIpv4 : headers::is_extension(packet[6])))
    return;
  uint16_t& reader = choice_->readers[choice_->queue_of(SlotKey::of(read.flow).hash(choice_->seed))];
  if (load_once(reader) != thread) store_once(reader, thread);
}

}  // namespace ff
