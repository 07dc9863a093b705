// How a child process gets its request and gives its reply: as two whole files. job/child_process.h has the
// parent's side. Thread-safe.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace ringcheck {

// main() must pass a process with this one argument to serve_as_child().
inline constexpr std::string_view kChildArgument = "--child";

[[noreturn]] void serve_as_child(const std::function<std::string(std::string_view request)>& reply_to);

// How far the child has got. It does nothing in any other process.
void tell_parent(uint64_t count);

// Each sets errno if it fails.
bool write_request(int file, std::string_view request);
std::optional<std::string> read_message(int file);

}  // namespace ringcheck
