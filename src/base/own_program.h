// Starts this program again as a child. Thread-safe.
#pragma once

#include <sys/types.h>

#include <string_view>

namespace ringcheck {

struct Spawned {
  pid_t pid = 0;  // 0 if it could not start,
  int error = 0;  // and then why not, as errno.
};

// The child gets `argument` alone, these files
// as its standard input and output, and no other file but standard error. It has a process group of its own,
// so Ctrl-C is left to the parent.
Spawned spawn_own_program(std::string_view argument, int input, int output);

}  // namespace ringcheck
