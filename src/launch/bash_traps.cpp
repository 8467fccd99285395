#include "launch/bash_traps.hpp"

#include <fcntl.h>
#include <link.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <sstream>

#include "launch/proc_files.hpp"
#include "launch/process.hpp"

namespace pset::launch {
namespace {

namespace fs = std::filesystem;

// All zeros if it is not within the bytes.
template <class Record>
Record record_at(const std::string& bytes, size_t offset) {
  Record record{};
  if (offset < bytes.size() && sizeof record <= bytes.size() - offset) {
    std::memcpy(&record, bytes.data() + offset, sizeof record);
  }
  return record;
}

// How far an exported symbol is from the program's entry point.
std::optional<uintptr_t> place_of(std::string_view name, const std::string& program) {
  const auto header = record_at<ElfW(Ehdr)>(program, 0);
  if (header.e_shentsize != sizeof(ElfW(Shdr))) return std::nullopt;
  const auto section = [&](size_t number) {
    return record_at<ElfW(Shdr)>(program, header.e_shoff + number * header.e_shentsize);
  };
  for (size_t number = 0; number < header.e_shnum; ++number) {
    const auto table = section(number);
    if (table.sh_type != SHT_DYNSYM) continue;
    const size_t names = section(table.sh_link).sh_offset;
    for (size_t at = 0; at < std::min(table.sh_size, program.size()); at += sizeof(ElfW(Sym))) {
      const auto symbol = record_at<ElfW(Sym)>(program, table.sh_offset + at);
      if (name == &program[std::min(names + symbol.st_name, program.size())]) {
        return symbol.st_value - header.e_entry;
      }
    }
  }
  return std::nullopt;
}

uintptr_t entry_point_of(const fs::path& process) {
  const std::string facts = contents_of(process / "auxv");
  for (size_t at = 0; at < facts.size(); at += sizeof(ElfW(auxv_t))) {
    const auto fact = record_at<std::array<uintptr_t, 2>>(facts, at);
    if (fact[0] == AT_ENTRY) return fact[1];
  }
  return 0;
}

// Bash exports its table of traps, for builtins that are loaded later. An entry is a command, or
// else SIG_DFL or SIG_IGN. Nothing if that can't be read, as where ptrace is forbidden.
std::optional<bool> is_in_table(const fs::path& process, int signal) {
  const std::optional<uintptr_t> table = place_of("trap_list", contents_of(process / "exe"));
  if (!table) return std::nullopt;
  const Descriptor memory(open((process / "mem").c_str(), O_RDONLY | O_CLOEXEC));
  uintptr_t entry = 0;
  const auto address = static_cast<off_t>(entry_point_of(process) + *table + signal * sizeof entry);
  if (pread(memory.get(), &entry, sizeof entry, address) != sizeof entry) return std::nullopt;
  return entry > reinterpret_cast<uintptr_t>(SIG_IGN);
}

bool is_in_script(const fs::path& process, int signal) {
  std::string text = contents_of(process / "cmdline");
  std::ranges::replace(text, '\0', '\n');
  const fs::path script = process / "fd/255";  // where bash keeps it open
  if (std::error_code gone; is_regular_file(script, gone)) text += contents_of(script);
  std::istringstream words(text);
  bool trapping = false;
  for (std::string word; words >> word;) {
    trapping = trapping || word.ends_with("trap");
    const bool by_number = trapping && word.substr(0, word.find(';')) == std::to_string(signal);
    if (by_number || strcasestr(word.c_str(), name_of_signal(signal)) != nullptr) return true;
    trapping = trapping && words.peek() != '\n';
  }
  return false;
}

}  // namespace

std::optional<bool> bash_has_trap(pid_t pid, int signal) {
  const fs::path process = fmt::format("/proc/{}", pid);
  std::error_code gone;
  if (read_symlink(process / "exe", gone).filename() != "bash") return std::nullopt;
  const std::optional<bool> listed = is_in_table(process, signal);
  return listed ? *listed : is_in_script(process, signal);
}

}  // namespace pset::launch
