// The bases that a member knows, and its pieces of them. It outlasts epochs. Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "cells/common/lap.h"
#include "cells/owner/pile.h"
#include "search/common/setup.h"

namespace ringcheck::cells {

struct Vault {
  struct Held {
    Tally states;
    std::unique_ptr<Pile> pile;
  };

  explicit Vault(const search::MemberSetup& setup)
      : store(setup.shard_options(), setup.model->state_words()) {
    store.serials = UINT64_MAX / 2;  // Apart from those of any other store.
  }

  void drop_if(const auto& is_useless) {
    std::erase_if(bases, [&](const auto& entry) { return is_useless(entry.second); });
    std::erase_if(pieces, [&](const auto& entry) { return !bases.contains(entry.first.base); });
    std::erase_if(declined, [&](const PieceName& name) { return !bases.contains(name.base); });
  }

  Store store;  // Its own, so that an epoch's scratch file ends with the epoch.
  std::map<uint64_t, Base> bases;
  std::map<PieceName, Held> pieces;
  std::vector<PieceName> declined;  // As in Inventory.
};

}  // namespace ringcheck::cells
