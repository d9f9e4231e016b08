#include "lab/fleet/preloading.h"

#include <fmt/format.h>
#include <sys/mman.h>

asm(".pushsection .rodata\n"
    ".globl kPreloadBegin, kPreloadEnd\n"
    "kPreloadBegin: .incbin \"" PRELOAD_FILE
    "\"\n"
    "kPreloadEnd:\n"
    ".popsection");
extern "C" const char kPreloadBegin[], kPreloadEnd[];  // NOLINT(*-avoid-c-arrays)

namespace ff::lab {

Descriptor memory_file(const char* name) {
  return Descriptor(checked(memfd_create(name, 0), "cannot create a file in memory"));
}

std::string path_of(const Descriptor& file) { return fmt::format("/proc/{}/fd/{}", getpid(), file.get()); }

// In memory, since TMPDIR may forbid programs, or have a space in its name, which LD_PRELOAD cannot quote.
std::vector<std::string> preloading() {
  static const Descriptor library = [] {
    Descriptor file = memory_file("preload.so");
    const std::string_view bytes(kPreloadBegin, kPreloadEnd);
    checked(write(file.get(), bytes.data(), bytes.size()), "cannot write the clock's library");
    return file;
  }();
  return {"LD_PRELOAD=" + path_of(library), "ASAN_OPTIONS=verify_asan_link_order=0"};
}

}  // namespace ff::lab
