// What each member does in one epoch: it obeys the leader, files what arrives, and expands the states of its
// cells. It never waits for an answer.
//
// When a peer is lost, others inherit its cells, empty. This member then files again all that it had sent or
// given to that peer, and expands again all that it had taken from it as done. Those are all the ways into
// what was lost, so the heirs find it again, and nobody else goes back. Not thread-safe.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cells/owner/batch.h"
#include "cells/owner/holdings.h"
#include "cells/owner/porter.h"
#include "cells/owner/restorer.h"
#include "cells/owner/room.h"
#include "cells/owner/saver.h"
#include "cells/tree/survey.h"
#include "search/common/time_account.h"
#include "search/proof/scout.h"

namespace ringcheck::cells {

// Whatever stops it is thrown: a Setback, FailedCheck, ScratchError or std::bad_alloc.
class Owner {
 public:
  Owner(const search::MemberSetup& setup, search::Links& links, MemberId leader, search::TimeAccount& time,
        Shelf& shelf, Vault& vault);

  void take(const Order& order) { orders_.push_back(order); }
  // As SearchMember::work.
  bool work();

  // What its time goes to until the next call, if it has nothing to do at once.
  search::Activity rest() const;
  bool has_started() const { return deals_ > 0; }
  uint64_t memory_bytes() const { return store_.arena.used_bytes() + vault_.store.arena.used_bytes(); }
  uint64_t disk_bytes() const { return store_.file.used_bytes() + vault_.store.file.used_bytes(); }

 private:
  // What it has lately done in so long.
  struct Speed {
    double us = 0;
    double work = 0;
    double states = 0;
  };

  void charge(search::Activity activity);
  bool obey();
  // These are false if the order needs more time.
  bool obey(const Hello& hello);
  bool obey(const Takeover& takeover);
  static bool obey(const Resignation& /*resignation*/) { return true; }
  bool obey(const SurveyOrder& order);
  bool obey(const News& news);
  bool obey(const GiftOrder& order);
  bool obey(const AuditOrder& order);
  bool obey(const RetireOrder& order);
  bool obey(const SaveOrder& order);
  bool obey(const SealOrder& order);
  bool obey(const KeepOrder& order);
  bool obey(const RestoreOrder& order);
  bool has_time() const { return setup_.now_us() - now_us_ <= pace_.slice_us; }
  void tell_labels();
  void tell_own_leaves();
  bool drop_images();
  void tend_images();
  bool obey(const RangeOrder& order);
  bool obey(const PieceOrder& order);
  bool obey(const CopyOrder& order);
  bool obey(const FileOrder& order);
  bool for_audited_cells(const auto& act);
  void lose(const std::vector<MemberId>& members);
  bool take_parcels();
  void take_parcel(Peer& from, Wave wave, search::Reader reader);
  bool waits_for_peers() const;
  bool search();
  void take_a_step();
  void expand();
  void size_next_batch(uint64_t last_states);
  void scout();

  uint64_t backlog() const {
    return (is_held_ ? 0 : holdings_.backlog()) + to_expand_.size() + to_recount_.size() + to_file_.size();
  }
  bool has_debts() const { return to_expand_.size() + to_recount_.size() > 0 || porter_.has_filing(); }
  bool has_work() const { return backlog() > 0 || porter_.has_filing() || (!is_held_ && !scout_.is_done()); }
  uint64_t backlog_us() const;
  bool is_idle() const;
  bool is_report_due() const;
  void report();

  const search::MemberSetup& setup_;
  const Pace pace_;
  search::Links& links_;
  MemberId leader_;
  search::TimeAccount& time_;
  Shelf& shelf_;
  uint64_t now_us_;  // As of the last charge().

  search::Steps steps_{setup_};
  Books books_;
  Store store_{setup_.shard_options(), steps_.words};
  Post post_{setup_, links_, books_, store_};
  Holdings holdings_{setup_, steps_, books_, store_, post_};
  Vault& vault_;
  Pile to_file_{store_};  // These three are owed for a loss.
  Pile to_recount_{store_};
  Pile to_expand_{store_};
  Room space_{setup_, store_, post_, holdings_, vault_, {&to_file_, &to_recount_, &to_expand_}, [this] {
                return drop_images();
              }};
  Porter porter_{setup_, vault_, books_, post_, holdings_, space_};

  Saver saver_{shelf_, holdings_, post_, vault_};
  std::optional<Restorer> restorer_;
  uint64_t open_cut_ = 0;  // The last that it was to save.
  uint64_t cut_us_ = 0;    // When it began to,
  uint64_t image_us_ = 0;  // and how long it wrote.
  uint64_t syncing_cut_ = 0;
  bool is_held_ = false;

  std::deque<Order> orders_;
  bool is_stalled_ = false;  // The first of those waits for a peer, or for its debts.
  Lap lap_;
  search::Scout scout_{*setup_.model, steps_};
  bool is_scouting_ = false;  // The last step was the scout's.
  Node range_ = kRoot;        // That it is aimed at.
  uint64_t scouting_us_ = 0;
  uint64_t expanding_us_ = 0;
  std::optional<Survey> survey_;
  std::vector<uint64_t> seeds_;  // The states of its surveys, until it starts.
  Tally seeds_tally_;
  Statement statement_;    // While its tables are being read.
  Node next_audited_ = 0;  // Where for_audited_cells() goes on.
  uint32_t deals_ = 0;     // As in News.

  std::vector<uint64_t> room_ = std::vector<uint64_t>(steps_.batch_words);
  Batch batch_{steps_, books_, holdings_};
  size_t batch_states_ = 8;  // At most.
  uint64_t batch_us_ = 0;
  Effort effort_;         // Its coverage is only that of the images that it took in.
  double recent_us_ = 0;  // What so many states have lately taken.
  double recent_states_ = 0;
  double recent_own_us_ = 0;  // Without what else it did.
  uint64_t worked_us_ = 0;    // When it last searched,
  bool is_busy_ = false;      // and whether it could then have gone on.
  Speed speed_;
  bool was_overlong_ = false;  // Its last slice.

  Report next_;  // Some parts are filled in as they happen.
  std::vector<Move> untold_;
  std::set<MemberId> involved_;   // As told to a leader that has taken over, if any.
  std::vector<MemberId> listed_;  // By that leader.
  Report told_;
  uint64_t told_us_ = 0;
  uint64_t members_ = 1;  // About so many report to the leader.
  bool has_news_ = false;
  bool has_traffic_ = false;  // Since the last report.
};

}  // namespace ringcheck::cells
