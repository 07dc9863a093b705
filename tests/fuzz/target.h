// What each fuzz target defines.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

// Feeds the bytes to a parser. A clean refusal is fine; a crash, a hang or any other exception is a failure.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);

namespace ringcheck {

// Valid inputs to start from: at least one, and the same on every run.
std::vector<std::string> fuzz_seeds();

}  // namespace ringcheck
