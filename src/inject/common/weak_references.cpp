// A program may ask whether it has MPI by a weak reference to MPI_Init, which the loader binds to
// our stand-in. So we give such a reference the null that it would have had without us.
//
// An IFUNC can't do that. The loader relocates us after the program's libraries, and would call the
// resolver too early for those that bind at once.
#include <sys/mman.h>

#include <span>

#include "inject/common/c_library.hpp"
#include "inject/common/interpose.hpp"
#include "inject/common/report.hpp"

namespace pset::mend {
namespace {

template <typename Type>
Type* at_address(uintptr_t address) {
  return reinterpret_cast<Type*>(address);  // NOLINT(performance-no-int-to-ptr)
}

// One loaded file.
class Object {
 public:
  explicit Object(const dl_phdr_info& info)
      : base_(info.dlpi_addr), segments_(info.dlpi_phdr, info.dlpi_phnum) {}

  void clear_references_to_us() const {
    const auto* const symbols = table<Elf64_Sym>(DT_SYMTAB);
    const auto* const names = table<char>(DT_STRTAB);
    const auto* const relocations = table<Elf64_Rela>(DT_RELA);
    if (symbols == nullptr || names == nullptr || relocations == nullptr) return;
    // The relative ones come first, and name no symbol.
    const size_t count = entry(DT_RELASZ) / sizeof(Elf64_Rela);
    for (size_t number = entry(DT_RELACOUNT); number < count; ++number) {
      const Elf64_Sym& symbol = symbols[ELF64_R_SYM(relocations[number].r_info)];
      if (ELF64_ST_BIND(symbol.st_info) == STB_WEAK && symbol.st_shndx == SHN_UNDEF)
        clear_if_ours(base_ + relocations[number].r_offset, names + symbol.st_name);
    }
  }

 private:
  [[nodiscard]] uintptr_t entry(int64_t tag) const {
    const auto dynamic = std::ranges::find(segments_, PT_DYNAMIC, &Elf64_Phdr::p_type);
    if (dynamic == segments_.end()) return 0;
    for (auto* one = at_address<Elf64_Dyn>(base_ + dynamic->p_vaddr); one->d_tag != DT_NULL;
         ++one) {
      if (one->d_tag == tag) return one->d_un.d_val;
    }
    return 0;
  }

  // Some loaders relocate the tables' addresses, and some don't.
  template <typename Entry>
  [[nodiscard]] const Entry* table(int64_t tag) const {
    const uintptr_t address = entry(tag);
    return address == 0 ? nullptr : at_address<Entry>(address < base_ ? base_ + address : address);
  }

  [[nodiscard]] const Elf64_Phdr* segment_with(uintptr_t address, uint32_t type) const {
    const auto found = std::ranges::find_if(segments_, [&](const Elf64_Phdr& segment) {
      return segment.p_type == type && address - base_ - segment.p_vaddr < segment.p_memsz;
    });
    return found == segments_.end() ? nullptr : &*found;
  }

  void clear_if_ours(uintptr_t address, std::string_view name) const {
    const Elf64_Phdr* const data = segment_with(address, PT_LOAD);
    const bool may_be_ours = name.starts_with("MPI_") || name.starts_with("PMPI_") ||
                             name.starts_with("PMIx_") || name.starts_with("ucp_") ||
                             name.starts_with("fi_");
    if (!may_be_ours || data == nullptr || (data->p_flags & PF_W) == 0) return;
    void*& reference = *at_address<void*>(address);
    if (library_of(reference) != library_of(_DYNAMIC) || ::dlsym(RTLD_NEXT, name.data()) != nullptr)
      return;
    // The loader has made the whole pages of this segment read-only.
    const auto page_size = static_cast<uintptr_t>(::getpagesize());
    const uintptr_t page = address & ~(page_size - 1);
    const bool is_locked = segment_with(page + page_size - 1, PT_GNU_RELRO) != nullptr;
    if (is_locked && ::mprotect(at_address<void>(page), page_size, PROT_READ | PROT_WRITE) != 0)
      return;
    reference = nullptr;
    if (is_locked) ::mprotect(at_address<void>(page), page_size, PROT_READ);
  }

  uintptr_t base_;
  std::span<const Elf64_Phdr> segments_;
};

[[gnu::constructor]] void clear_weak_references() {
  if (!has_glibc()) return;
  const auto clear = [](dl_phdr_info* info, size_t /*size*/, void* /*argument*/) {
    Object(*info).clear_references_to_us();
    return 0;
  };
  ::dl_iterate_phdr(clear, nullptr);
  ::dlerror();  // the program must not find our failed look-up there
}

}  // namespace
}  // namespace pset::mend
