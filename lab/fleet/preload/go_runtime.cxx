// Go does not ask the C library for the time. It looks the kernel's function up in the vDSO, an ELF image
// that the process's auxiliary vector names. So etcd gets a small image whose one symbol is the slowed clock.
// Its sleeps then end early, and Go's timers sleep again.
#include <elf.h>

#include <cstddef>
#include <cstdint>

#include "lab/fleet/preload/preload.h"

namespace ff::lab {
namespace {

// NOLINTBEGIN(*-avoid-c-arrays)
struct Image {
  Elf64_Ehdr head{.e_phoff = offsetof(Image, parts), .e_phentsize = sizeof(Elf64_Phdr), .e_phnum = 2};
  Elf64_Phdr parts[2]{{.p_type = PT_LOAD}, {.p_type = PT_DYNAMIC, .p_offset = offsetof(Image, dynamic)}};
  Elf64_Dyn dynamic[5]{{DT_STRTAB, {offsetof(Image, names)}},
                       {DT_SYMTAB, {offsetof(Image, symbols)}},
                       {DT_HASH, {offsetof(Image, hash)}},
                       {DT_VERDEF, {offsetof(Image, version)}},
                       {DT_NULL}};
  Elf64_Verdef version{.vd_flags = VER_FLG_BASE};
  Elf64_Sym symbols[2]{{}, {.st_name = 1, .st_info = ELF64_ST_INFO(STB_GLOBAL, STT_FUNC), .st_shndx = 1}};
  uint32_t hash[5]{1, 2, 1, 0, 0};  // One bucket, two symbols; the bucket holds the second.
  char names[32] = "\0__vdso_clock_gettime";
};
// NOLINTEND(*-avoid-c-arrays)

constinit Image image;

int read_for_go(clockid_t clock, timespec* now) {
  if (!slow_clock->go_has_read) slow_clock->go_has_read = true;
  note_waking();
  return read_clock(clock, now);
}

}  // namespace

void lend_clock_to_go(char** environment) {
  // Without cgo, Go starts its threads by itself, and they have no thread-local variables.
  if (dlsym(RTLD_DEFAULT, "_cgo_topofstack") == nullptr) return;
  const auto address = reinterpret_cast<uintptr_t>(&image);
  image.symbols[1].st_value = reinterpret_cast<uintptr_t>(read_for_go) - address;
  while (*environment != nullptr) ++environment;
  for (auto* entry = reinterpret_cast<Elf64_auxv_t*>(environment + 1); entry->a_type != AT_NULL; ++entry) {
    if (entry->a_type == AT_SYSINFO_EHDR) entry->a_un.a_val = address;
  }
}

}  // namespace ff::lab
