// A member's part in a restore, before it starts: it takes in the images that it inherits, or else sends its
// own to the heir. One that is sent goes on Lane::kLevels, first the Image and then each block. Not
// thread-safe.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cells/common/messages.h"
#include "cells/owner/holdings.h"
#include "cells/owner/shelf.h"
#include "cells/owner/vault.h"

namespace ringcheck::cells {

// Whatever stops it is thrown, as in Owner.
class Restorer {
 public:
  enum class Step : uint8_t { kMore, kWaits, kDone };

  Restorer(const RestoreOrder& order, const search::MemberSetup& setup, search::Links& links, Shelf& shelf,
           Books& books, Holdings& holdings, Post& post, Vault& vault);

  // Deals with about a block.
  Step step();

  // Of all the images that it has taken in.
  Effort effort;
  uint64_t searching_us = 0;

 private:
  // Null if it has not come yet. It is an encoded Image, or else a block of `image_`.
  std::optional<std::string> next_from(MemberId holder);
  MemberId heir_of(MemberId author) const;
  void take_head(const Image& image);
  void take_pieces(const Image& image);
  void take_late(const Block& block, std::string_view bytes);
  void take_block(const Block& block, std::string_view bytes);

  const uint64_t cut_;
  const MemberId self_;
  const size_t words_;
  const uint64_t job_;
  search::Links& links_;
  Shelf& shelf_;
  Books& books_;
  Holdings& holdings_;
  Post& post_;
  Vault& vault_;
  std::map<MemberId, MemberId> heirs_;  // By author.
  std::vector<Bequest> due_;            // The last is in hand.
  std::optional<Image> image_;
  std::map<MemberId, std::unique_ptr<Pile>> pieces_;  // Of that image, by their makers.
  size_t next_block_ = 0;
};

}  // namespace ringcheck::cells
