// Shows that a copy was poured into the files of a data folder, which keeps their inodes.
//
// Such a copy can bring back any file's bytes and times, but not a name: one empty file is named after the
// high-water mark and its own birthmark, and is renamed whenever the mark has risen. So a copy either leaves
// a name that is ahead of its mark, or makes an earlier name anew, with another birthmark. A change of owner,
// mode or times does neither. Not thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>

namespace ringcheck::coordinator {

// All but raise() throw std::system_error.
class Tally {
 public:
  explicit Tally(const std::filesystem::path& data_dir) : folder_(data_dir / "tally") {}

  // Call these two once the mark is on the disk. begin() wipes out the signs of a copy.
  void begin(uint64_t entries);
  void raise(uint64_t entries);

  bool shows_a_copy(uint64_t entries_of_mark) const;

 private:
  // It holds nothing else, so a program that copies it is unlikely to meet a rename.
  const std::filesystem::path folder_;
  std::filesystem::path file_;
  uint64_t birthmark_ = 0;
};

}  // namespace ringcheck::coordinator
