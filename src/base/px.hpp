// Switches for an experiment. Never to be merged.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
namespace pset {
inline bool px(int bit) {
  static const volatile int* word = [] {
    static int none = 0;
    const int file = ::open("/tmp/px", O_RDONLY);
    if (file < 0) return &none;
    void* at = ::mmap(nullptr, 4, PROT_READ, MAP_SHARED, file, 0);
    ::close(file);
    return static_cast<int*>(at);
  }();
  return (*word & bit) != 0;
}
}
