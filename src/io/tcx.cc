#include "io/tcx.h"

#include <sys/syscall.h>

#include <algorithm>

namespace ff {
namespace {

// Older headers lack these parts of the kernel's interface.
constexpr uint32_t kBefore = 1U << 3;
constexpr uint32_t kAfter = 1U << 4;
constexpr uint32_t kById = 1U << 5;
constexpr uint32_t kLongestList = 64;

struct Change {
  uint32_t device = 0;
  int program = 0;
  uint32_t type = 0;
  uint32_t flags = 0;
  int replaced = 0;
  uint32_t neighbour = 0;
};

struct Query {
  uint32_t device = 0;
  uint32_t type = 0;
  std::array<uint32_t, 2> flags{};
  uint32_t* ids = nullptr;
  uint32_t count = 0;
  std::array<uint32_t, 9> rest{};
};

uint32_t type_of(TcHook hook) { return hook == TcHook::kIngress ? 46 : 47; }

int call_bpf(bpf_cmd command, auto&& attributes) {
  return static_cast<int>(syscall(SYS_bpf, command, &attributes, sizeof(attributes)));
}

}  // namespace

uint32_t bpf_id_of(int descriptor) {
  std::array<uint32_t, 2> type_and_id{};
  uint32_t size = sizeof(type_and_id);
  checked_bpf(bpf_obj_get_info_by_fd(descriptor, type_and_id.data(), &size), "cannot identify a BPF object");
  return type_and_id[1];
}

std::string name_of_program(uint32_t id) {
  const int opened = bpf_prog_get_fd_by_id(id);
  if (opened < 0) return "";
  const Descriptor program(opened);
  bpf_prog_info info{};
  uint32_t size = sizeof(info);
  return bpf_obj_get_info_by_fd(program.get(), &info, &size) == 0 ? info.name : "";
}

std::optional<std::vector<uint32_t>> TcxList::read() const {
  std::vector<uint32_t> ids(kLongestList);
  Query query{.device = device, .type = type_of(hook), .ids = ids.data(), .count = kLongestList};
  if (call_bpf(BPF_PROG_QUERY, query) != 0) return std::nullopt;
  ids.resize(query.count);
  return ids;
}

void TcxList::put_first(int program) const {
  checked(call_bpf(BPF_PROG_ATTACH, Change{device, program, type_of(hook), kBefore}),
          "cannot add a tcx program to a device");
}

std::optional<Descriptor> TcxList::link_first(int program) const {
  const bpf_link_create_opts options{.sz = sizeof(options), .flags = kBefore};
  const int link = bpf_link_create(program, static_cast<int>(device),
                                   static_cast<bpf_attach_type>(type_of(hook)), &options);
  return link >= 0 ? std::optional(Descriptor(link)) : std::nullopt;
}

// A program whose descriptor has gone with its process is named by its place.
void TcxList::remove(uint32_t id) const {
  const std::vector<uint32_t> ids = read().value_or(std::vector<uint32_t>{});
  const auto found = std::ranges::find(ids, id);
  if (found == ids.end()) return;
  Change change{.device = device, .type = type_of(hook), .flags = kBefore};
  if (found != ids.begin()) {
    change.flags = kAfter | kById;
    change.neighbour = found[-1];
  } else if (ids.size() > 1) {
    change.flags = kBefore | kById;
    change.neighbour = found[1];
  }
  call_bpf(BPF_PROG_DETACH, change);
}

}  // namespace ff
