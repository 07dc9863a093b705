// The guards and effects that the rules of rule.h are made of, in the order of docs/fabric.md.
#pragma once

#include "language/evaluate.h"
#include "reference/fabric/rule.h"

namespace ringcheck::rules {

// One step in the taking.
struct Move {
  EndState& end(Step step) const { return state.ends[step.actor]; }
  void reach(uint32_t point) const;
  void write(uint32_t address, int64_t value, uint32_t writer = kNone) const;  // By that thread, if any.
  void violate(ViolationKind kind, std::string message, Location where = {});
  // What the word at `address` would hold. If the value does not fit, that is a range violation by `source`.
  std::optional<int64_t> fitted(uint32_t address, int64_t value, std::string_view source,
                                Location where = {});

  const Fabric& fabric;
  const Program& program;
  State& state;
  Observer* observer;
  Outcome outcome;
};

// Why a step must wait.
enum class Wait : uint8_t {
  kNot,
  kForEver,  // The thread has ended, or rests at an await that can never pass.
  kForOthers,
  kForPool,
  kForStoreRoom,  // These are the bounds.
  kForSendRoom,
  kForPlacementRoom,
  kForNoticeRoom,
  kForStaleRoom,
};

template <typename Item>
Item take_oldest(std::vector<Item>& queue) {
  Item oldest = std::move(queue.front());
  queue.erase(queue.begin());
  return oldest;
}

// Evaluates an expression of `thread`, or a property if that is kNone.
Evaluation evaluate_in(const Fabric& fabric, const State& state, uint32_t thread, ExprId expr,
                       Observer* observer = nullptr);

bool holds(const Fabric& fabric, const State& state, uint32_t thread, EndId end, Condition condition);
Wait thread_wait(const Fabric& fabric, const State& state, uint32_t thread);
// The greatest Step::which of a thread that need not wait.
uint64_t last_choice(const Fabric& fabric, const State& state, uint32_t thread);
void run_thread(Move& move, uint32_t thread, uint32_t which);
void run_locals(Move& move, uint32_t thread);
Request request_to_post(Move& move, uint32_t thread);  // The thread rests at a post, which is not taken.
bool can_commit(const Fabric& fabric, const ThreadState& thread, uint32_t store);
void commit_store(Move& move, uint32_t thread, uint32_t store);

// Memory as the adapter of `end` reads and writes it, in device_rules.cc.
int64_t adapter_reads(const Fabric& fabric, const State& state, EndId end, uint32_t address);
void adapter_writes(Move& move, EndId end, uint32_t address, int64_t value, bool strict);
// If the request is a read of device memory, makes it wait for what the responder's device queue holds now.
void note_device_queue(Move& move, EndId responder, Request& request);
bool can_drain(const State& state, uint32_t adapter, uint32_t index);
void drain(Move& move, uint32_t adapter, uint32_t index);

// A violation if the thread's next step stores to a word that is lent.
void check_ownership(Move& move, uint32_t thread);
// Likewise, if its post lends a word that another thread's store has yet to reach.
void check_loan(Move& move, uint32_t thread, const Instruction& at);
// Ends the loans of the requests whose places have been freed.
void end_loans(Move& move);

// Loads under `arm`, in stale_rules.cc. The value in memory has the age 0, the one before it 1, and so on.
uint32_t greatest_age(const ThreadState& thread, uint32_t address, uint32_t date);
// Gives the value of that age, and forgets all older ones.
int64_t load_at_age(State& state, uint32_t thread, uint32_t address, uint32_t age);
void remember_old_value(const Move& move, uint32_t address, int64_t new_value, uint32_t writer);
void forget_dead_old_values(const Move& move, uint32_t thread);
uint32_t birth_at_age(const Move& move, uint32_t thread, uint32_t address, uint32_t age);

// date_rules.cc
// Two dates of the word's newest value, for that thread. Null if it keeps none.
uint32_t* birth_of(const Move& move, uint32_t thread, uint32_t address);
uint32_t* last_write_of(const Move& move, uint32_t thread, uint32_t address);
void date_write(const Move& move, uint32_t thread, uint32_t address, uint32_t date, bool is_birth = true);
uint32_t latest_date(const ThreadState& thread);
// These two are of the instruction that the thread is at. `element` is of an array that it reads, or sets.
uint32_t date_of_operands(const Fabric& fabric, const State& state, uint32_t thread, int64_t element = 0);
void date_result(const Move& move, uint32_t thread, uint32_t date, int64_t element = 0);
bool check_old_answer(const Move& move, uint32_t thread, int64_t element);  // Runs a kOutdated or kRenew.
void date_release(const Move& move, uint32_t thread, uint32_t lock, uint32_t writer);  // `lock` is an array,
void end_values_lost_before_release(const Move& move, uint32_t thread,
                                    uint32_t lock);      // and here an address.
void renumber_dates(const Move& move, uint32_t thread);  // It first ends what is dead or barred.

// The index of the request that is next to be transmitted and past its fence, or kNone.
uint32_t next_to_transmit(const EndState& end);
// The request that the step works on, or kNone; not for a packet or an item, which may have outlived theirs.
uint32_t request_of(const State& state, Step step);
bool can_fetch(const Program& program, const State& state, EndId end, uint32_t word);
void fetch(Move& move, EndId end, uint32_t word);
// How many replies the next request's fence waits for, if all of them can have come; else 0.
uint32_t answerable(const EndState& end);
bool can_transmit(const EndState& end);
void transmit(EndState& end);
// What an atomic makes of a word that holds `old`; nothing if it leaves the word alone.
std::optional<int64_t> update_of(const Packet& packet, int64_t old);
Wait accept_wait(const Fabric& fabric, const State& state, EndId requester);
void accept(Move& move, EndId requester);
// A packet as a trace tells its arrival. An atomic `runs` then, or later.
Subject arriving(const Attempt& at, const Packet& packet, bool runs);
// Takes the oldest packet in flight for accepted, with no more effect than that.
Packet skip_packet(EndState& sender);
Wait overtake_wait(const Fabric& fabric, const State& state, EndId requester, uint32_t index);
void overtake(Move& move, EndId requester, uint32_t index);
bool can_execute(const Fabric& fabric, const State& state, EndId requester, uint32_t index);
void execute(Move& move, EndId requester, uint32_t index);
// Its peer has gone into error or been reset, so the atomics that have yet to run there may or may not.
void abandon_atomics(const Program& program, EndState& requester);
void drop_atomics(State& state, EndId requester);
Wait place_wait(const Program& program, const State& state, EndId end, uint32_t item);
void place(Move& move, EndId end, uint32_t item);
bool can_sample(const Program& program, const State& state, EndId requester, uint32_t index, uint32_t word);
void sample(Move& move, EndId requester, uint32_t index, uint32_t word);
bool can_land(const Program& program, const State& state, EndId end, uint32_t index, uint32_t word);
void land(Move& move, EndId end, uint32_t index, uint32_t word);
bool is_served(const Request& request);  // Wholly accepted, and sampled or run.
bool ready_to_acknowledge(const EndState& end);
bool can_acknowledge(const EndState& end, uint32_t word);
void acknowledge(Move& move, EndId end, uint32_t word);
// Adds a completion, which takes over the places of the unsignaled requests before it.
void complete(EndState& end, Status status, int64_t id);
// Item `item` has left the placement queue of `end`: tells the reads and the settles that waited for it.
// The first item that came on the same connection as `item`, which can be the next one to come.
uint32_t first_of_connection(const std::vector<Pending>& placement, uint32_t item);
// Frees the requests that wait for nothing but items of earlier connections.
void pass_earlier_connections(State& state, EndId requester);
void note_departure(State& state, EndId end, uint32_t item);

// Notices that fall behind later requests, and the keys that their sends revoke, in notice_rules.cc.
uint32_t next_notice(
    const EndState& end);  // The one in its placement queue that waits for no item, or kNone.
bool can_delay_notice(const Program& program, const State& state, EndId end);
void delay_notice(State& state, EndId end);
bool waits_to_revoke(const EndState& end);  // Of the next notice to be raised.
void note_raised(State& state, EndId end);
void note_revocation(Move& move, EndId end, uint32_t region);  // The send has just been accepted.
void invalidate(State& state, EndId end);
// Follows each step: no `settle` waits for what is gone.
void trim_settles(State& state);

// Whether the peer serves nothing for this end now; and whether the end can time out without a fault.
bool is_refused(const Program& program, const State& state, EndId requester);
bool peer_is_gone(const State& state, EndId requester);
void reset(Move& move, EndId end, int64_t number);
// Accepting stale packet `index` takes those from here up to it. kNone if it cannot go first.
uint32_t first_stale_accepted(const Program& program, const State& state, EndId requester, uint32_t index);
Wait stale_wait(const Fabric& fabric, const State& state, EndId requester, uint32_t index);
void accept_stale(Move& move, EndId requester, uint32_t index);
// The responder's number moves on, or back. Each fit up to `worst` becomes StaleFit::kPossible.
void blur_fits(EndState& end, StaleFit worst);
void lose_stale(EndState& end);
bool may_be_duplicate(const Program& program, const State& state, EndId requester);
bool can_discard(const Program& program, const State& state, EndId requester);
void discard(Move& move, EndId requester);
// The responder accepts a packet. It `shows_agreement` if it comes in order and is no read or flush.
void count_sequence_number(Move& move, EndId requester, bool is_in_order);
// Accepts packets of one request that is gone. After a wait, the state is of no use.
Wait accept_alone(Move& move, EndId requester, std::vector<Packet> packets,
                  Precursor precursor = Precursor::kNothing);

// Copies and old answers, in stray_rules.cc.
void note_post(Move& move, EndId id);
// The responder is about to accept or discard the oldest packet in flight, or to let that one's word
// overtake.
void leave_copy(Move& move, EndId id, uint32_t overtaking = kNone);
void leave_gap(EndState& end);  // The next packet does not follow the newest copy.
void strays_meet_requesters_reset(Move& move, EndId id);
void strays_meet_responders_reset(Move& move, EndId id);
// Taking that copy takes the live words of its write from here up to it. kNone if it is not their turn.
uint32_t first_copy_taken(const EndState& end, uint32_t index);
Wait copy_wait(const Fabric& fabric, const State& state, EndId id, uint32_t index);

bool has_wrong_key(const State& state, Verb verb, Grant grant);
void change_key(State& state, uint32_t region);
void begin_revoke(Move& move, uint32_t region, int64_t revoke_bit);
bool has_awaited_words(const Fabric& fabric, const State& state, uint32_t region, int64_t revoke_bit);
// What a kDeny would deny: an index in the end's `requests`, `in_flight` or `stale`.
struct Denied {
  enum Queue : uint8_t { kNothing, kRequests, kInFlight, kStale };
  Queue queue = kNothing;
  uint32_t index = 0;
  Verb verb = Verb::kWrite;
  Grant grant;
};
Denied denied_by(const Program& program, const State& state, Step deny);
void deny(Move& move, Step step);
bool can_get_denial(const EndState& end);
void close_end(Move& move, EndId id);  // Unless its dead adapter ignores that.
void forget_orphans(EndState& end);
// The end is about to give up its requests, but its responder keeps the reads that it has yet to serve.
void leave_orphans(Move& move, EndId id);
void add_orphan(Move& move, EndId id, Grant grant, uint32_t turn);
void advance_orphans(EndState& end, uint32_t atomic);  // That one of `unexecuted` is about to run.
inline uint32_t atomics_to_run(const EndState& end) { return end.unexecuted.size() - end.abandoned; }
// Whether a packet that arrives now with a wrong key has atomics to wait for.
bool denial_waits(const Program& program, const EndState& end);

// Takes the end's newest request apart.
void make_pieces(EndState& end);
// The first piece of the request that this one belongs to.
uint32_t first_piece(const EndState& end, uint32_t piece);
Wait piece_wait(const Fabric& fabric, const State& state, Step step);
void move_piece(Move& move, Step step);
// The first piece of an `srd` end's request.
uint32_t first_piece_of(const EndState& end, uint32_t request);
// Whether it cannot time out yet, because `unplaced` requests that have done so are still in flight.
bool has_too_many_late_requests(const Program& program, const State& state, EndId id, uint32_t request);
void fail_request(State& state, EndId id, uint32_t request);
void lose_late_pieces(EndState& end);
bool can_place_unordered(const std::vector<Pending>& queue, uint32_t item);

// Datagrams, in ud_rules.cc.
void send_datagram(EndState& end);  // That of the end's newest request.
// Whether the oldest request cannot complete, because `unplaced` earlier datagrams are still in flight.
bool has_too_many_datagrams(const Program& program, const State& state, EndId end);
bool can_move_datagram(const Program& program, const State& state, Step step);
void move_datagram(Move& move, Step step);

// Whether a `poll` that need not wait can have this Step::which.
bool can_poll(const State& state, const Pick& pick, uint32_t which);
// The first end of a shared queue that can be polled, or else its first end.
EndId first_completed(const State& state, const Pick& pick);
// Follows each step, and finds an overrun.
void update_completion_queues(Move& move);

// Why a notice cannot be accepted at this end.
Wait receive_wait(const Program& program, const State& state, EndId end);
const char* remark_on_receive(const Attempt& at);  // What a trace adds to an arrival that needs one.
void take_receive(Move& move, EndId end);          // Before its notice joins a queue.
void post_receive(Move& move, uint32_t thread, uint32_t index, Location where = {});
// A notice of this end is refused or dropped, for that reason.
void note_missed_receive(const Move& move, EndId requester, Wait wait);
// The end has one more receive, which its adapter may not see at once.
void ring_doorbell(Move& move, EndId end);
// The end's adapter has seen all the receives that were posted to it.
void see_doorbells(Move& move, EndId end);
int64_t unseen_now(const Program& program, const State& state, EndId end);  // For Request::unseen.
// Before the step: if it shows that an adapter has taken up a post, that has seen the receives before it.
void see_earlier_doorbells(Move& move, Step step);
// Whether a notice of this end finds receives, but can miss them all.
bool can_miss_receives(const Program& program, const State& state, EndId requester);
// What a notice waits for at this end when all its receives are taken.
Wait wait_for_receive(const Program& program, EndId end);
void flush_receives(Move& move, EndId end);
bool can_refuse_notice(const Program& program, const State& state, EndId requester);
void refuse_notice(Move& move, EndId requester);

// The peer is in error, or the path is cut.
bool reaches_no_responder(const Program& program, const State& state, EndId requester);
Wait time_out_wait(const Program& program, const State& state, Step step);
void time_out(Move& move, Step step);
bool can_time_out(const Program& program, const State& state, EndId end, StepKind kind);
void pay_for_time_out(Move& move, EndId end, StepKind kind);
bool can_repair_loss(const Program& program, const State& state, EndId end, StepKind kind);
void repair_loss(Move& move, EndId end, StepKind kind);
// In how many ways the adapter can die now.
uint32_t ways_to_die(const Fabric& fabric, const State& state, uint32_t adapter);
void kill(Move& move, uint32_t adapter, uint32_t way);
void cut_off(Move& move, EndId id);  // From its adapter: it fails, and loses what it has accepted.
// Whether the end has anything that its adapter would lose by stopping.
bool has_accepted(const State& state, EndId id);
// The end that a kFallSilent names, if it can; else kNone.
EndId end_to_fall_silent(const Fabric& fabric, const State& state, Step step);
void fall_silent(EndState& end);
void go_into_error(Move& move, EndId id, Status first);

// Failed requests, in failed_rules.cc.
void fail_requests(Move& move, EndId id, Status first);  // As their end goes into error.
void post_in_error(Move& move, EndId id, Request request);
void complete_at_once_in_old_fabrics(Move& move, EndId id);
bool has_unsent_packets(const EndState& end);
void drop_unsent_packets(EndState& end);
void stop_failed_requests(EndState& end);  // They neither send nor land any more.
bool can_complete_in_error(const EndState& end);
void complete_in_error(Move& move, EndId id);
void vanish(EndState& end);

// Persistent words, in crash_rules.cc. Each does nothing for any other word, or once no crash can come.
void disown_unflushed(const Move& move, EndId requester);  // No flush of its next connection covers them.
void note_unflushed(const Move& move, EndId requester, uint32_t address);  // Its word has just been placed.
void flush_to_media(const Move& move, EndId requester, const Request& flush);
void write_back(const Move& move, uint32_t address);

// buffered_call_rules.cc

// Counts what a post, `poll` or `recv` has taken, if the store buffer keeps that call. Gives whether it does.
bool buffer_call(Move& move, uint32_t thread, const Instruction& at, EndId end, uint32_t taken);
// How much such calls have taken that the viewer, a thread or kTheAdapter, has yet to see.
uint32_t hidden_from(const Program& program, const State& state, uint32_t viewer, Code code, EndId end);
// That store reaches memory. The calls behind it show, unless an older store is left.
void pass_on_calls(Move& move, uint32_t thread, uint32_t store);
void give_back_receive(Move& move, EndId end);    // As a `recv` shows.
void drop_buffered_calls(Move& move, EndId end);  // At a reset.

}  // namespace ringcheck::rules
