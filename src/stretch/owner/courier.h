// Carries checkpoints into a member's Vault and out to keepers, a little at a time, beside the search. It
// lasts for one epoch. Not thread-safe.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "search/links/links.h"
#include "stretch/owner/outlet.h"
#include "stretch/owner/vault.h"

namespace ringcheck::stretch {

class Courier {
 public:
  Courier(MemberId self, Vault& vault, search::Links& links) : self_(self), vault_(vault), links_(links) {}

  // In place of any that it is still saving.
  void save(const Totals& totals, std::shared_ptr<const Outlet> outlet) {
    saving_ = Saving{totals, std::move(outlet)};
  }
  void copy_to(MemberId keeper) { copies_.try_emplace(keeper, RecordPlace{vault_.held().line}); }
  // True if it did anything.
  bool work();

 private:
  struct Saving {
    Totals totals;
    std::shared_ptr<const Outlet> outlet;
    uint64_t records = 0;
  };

  bool save_some();
  bool take_some();
  bool copy_some();

  MemberId self_;
  Vault& vault_;
  search::Links& links_;
  std::optional<Saving> saving_;
  std::map<MemberId, RecordPlace> copies_;
};

}  // namespace ringcheck::stretch
