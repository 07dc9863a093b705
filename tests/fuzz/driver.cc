// Runs a fuzz target without libFuzzer: on its seeds, then on a fixed series of mutations of them.
// With a folder as its argument, it writes the seeds there instead.
#include <filesystem>
#include <fstream>
#include <iostream>
#include <random>

#include "fuzz/target.h"

namespace {

constexpr int kMutants = 20'000;

void mutate(std::string& input, const std::string& donor, std::mt19937_64& random) {
  const size_t at = random() % (input.size() + 1);
  const size_t length = 1 + random() % (random() % 4 == 0 ? 64 : 4);
  const std::string piece = donor.substr(random() % (donor.size() + 1), length);
  switch (random() % 6) {
    case 0:
      input.erase(at, random() % 8 == 0 ? std::string::npos : length);
      break;
    case 1:
      input.insert(at, piece);
      break;
    case 2:
      input.replace(at, length, piece);
      break;
    case 3:
      input.replace(at, 1, 1, static_cast<char>(random()));
      break;
    default:
      // Another number keeps a text well-formed, so the input gets past the syntax.
      if (const size_t digit = input.find_first_of("0123456789", at); digit != std::string::npos) {
        input.replace(
            digit, 1,
            std::to_string(static_cast<int64_t>(random()) >> (random() % 2 == 0 ? 61 : random() % 64)));
      }
  }
}

// The copy has no spare bytes, so a sanitizer sees any read past its end.
void run(const std::string& input) {
  const std::vector<uint8_t> bytes(input.begin(), input.end());
  LLVMFuzzerTestOneInput(bytes.data(), bytes.size());
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> seeds = ringcheck::fuzz_seeds();
  if (argc > 1) {
    const std::filesystem::path folder = argv[1];
    std::filesystem::create_directories(folder);
    for (size_t i = 0; i < seeds.size(); ++i) {
      std::ofstream(folder / ("seed-" + std::to_string(i)), std::ios::binary) << seeds[i];
    }
    return 0;
  }
  for (const std::string& seed : seeds) {
    run(seed);
  }
  std::mt19937_64 random(1);
  for (int i = 0; i < kMutants; ++i) {
    std::string input = seeds[random() % seeds.size()];
    for (uint64_t count = 1 + random() % 3; count > 0; --count) {
      mutate(input, seeds[random() % seeds.size()], random);
    }
    run(input);
  }
  std::cout << "Ran " << seeds.size() << " seeds and " << kMutants << " mutants.\n";
}
