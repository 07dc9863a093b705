// Writes the code for one direction of a queue pair: all that happens to what one end posts.
//
// Transmitting is not written at all: an item is in flight unless it, or one before it, is an unread source
// word or waits for a fence. Methods that are steps leave the function being written with their Status.
#pragma once

#include <map>

#include "compiler/code/adapter_memory.h"

#include "language/failures.h"
#include "language/tables/stages.h"

namespace ringcheck::compiler {

// The operands of a post, evaluated.
struct PostOperands {
  Value remote;
  Value local;
  std::vector<Value> values;
  Value notice;
  Value signaled;
  Value fence;
  Value id;
  Value key;
};

// Whether the end serves nothing as a responder.
inline Value is_deaf(const Codegen& codegen, EndId end) {
  const DirectionLayout& state = codegen.layout.directions[end];
  return state.error.get(codegen.code) && !state.serving.get(codegen.code);
}

class DirectionCode {
 public:
  DirectionCode(const Codegen& codegen, EndId end);

  // Parts of threads' steps (direction_code.cc).
  void post(const Post& post, const PostOperands& operands) const;
  std::pair<Value, Value> take_completion() const;  // Its status and id.
  Value take_notice() const;
  void give_back_receives(Value count) const;  // As `recv` does without a pool.
  void begin_settle(uint32_t thread) const;
  Value is_settling(uint32_t thread) const;

  // Each gives 1 if it took its step (direction_steps.cc).
  Value try_accept(bool is_alone = false);
  Value try_acknowledge();

  // Steps (direction_steps.cc).
  void fetch(Value choice);
  void run_atomic();
  void place(Value index);
  void sample(Value choice);
  void return_result(Value choice);
  void answer();
  void take_eager_steps();
  void remove_item(Value index);  // From the placement queue. It is no step.

  // Results and notices under `landing = any` (direction_landing.cc).
  void land(Value choice) const;
  void raise() const;
  void invalidate() const;
  Value delayed() const { return state_.delayed.get(code_); }

  // Atomics that keep no order (direction_execute.cc).
  void execute(Value index);
  void drop_atomics() const;
  Value abandoned() const { return state_.abandoned.get(code_); }

  // Resets (direction_reset.cc).
  void requester_resets(Value connection);
  void responder_resets();
  void accept_stale(Value index);
  void lose_stale() const;
  void discard();  // Comes back, with the packet still in flight, only if it needs a reply and gets none.
  void drop_oldest_packet();
  void catch_up();
  Value may_be_duplicate() const;
  void count_sequence_number(Value is_in_order) const;
  Value peer_is_rejoining() const;
  Value displaced() const { return state_.displaced.get(code_); }
  Value stale() const { return state_.stale.size(code_); }
  // Whether the responder serves nothing now; and whether the requester can time out without a fault.
  Value is_refused() const;
  Value peer_is_gone() const;

  // Copies and old answers (direction_strays.cc).
  void accept_copy(Value index);  // Comes back only if its key is wrong.
  void strays_meet_responders_reset() const;
  void take_old_acknowledgement() const;
  void expire() const;
  Value has_strays() const { return state_.has_strays.get(code_); }
  Value has_old_answers() const { return state_.has_old_answers.get(code_); }
  Value copies() const { return state_.copies.size(code_); }

  // Words that arrive in any order (direction_arrival.cc).
  Value try_overtake(Value word);
  void place_unordered(Value choice);

  // Ownership (direction_loans.cc). These write nothing unless the end lends.
  void lend(const Post& post, Value local) const;
  void end_loans() const;  // Of the requests whose places have been freed.
  void check_store(uint32_t array, Value index) const;

  // Regions (direction_regions.cc).
  void deny(Value choice) const;  // Leaves unless it can. The caller then puts the responder in error.
  Value denied() const { return state_.denied.get(code_); }
  Value denial_is_next() const;
  Value orphans() const { return state_.orphans.get(code_); }
  Value turn_of_wrong_orphan() const;
  Value atomics_to_run() const { return unexecuted() - abandoned(); }  // A denial waits for these.
  void forget_orphans() const;
  Value has_read_to_resend() const;
  void leave_orphans() const;  // The requester is about to give up its requests.
  void await_words(uint32_t region, int64_t revoke_bit) const;
  Value has_awaited_words(uint32_t region, int64_t revoke_bit) const;

  // Posted receives (direction_receives.cc).
  Value pool_is_empty() const;
  Value notices_fill_their_places() const;
  void take_receive() const;        // Before its notice joins a queue.
  Value can_miss_receives() const;  // It finds some, but their doorbell may have yet to come.
  Value unseen_now() const;         // Part::kUnseen of a new post.
  // The requester's adapter has taken up the entry's post, and so has seen the receives before that.
  void see_earlier_doorbells(const Queue& queue, Value index) const;
  void flush_receives() const;
  Value finds_no_receive() const;
  void note_empty_pool() const;  // If that is why a notice is now refused or dropped.
  void note_missed_receives() const;

  // `transport = srd` (direction_srd.cc).
  Value pieces() const { return state_.pieces.size(code_); }
  void move_piece(ActionKind kind, Value choice) const;
  void place_any(Value index);
  Value late_pieces() const { return state_.late_pieces.get(code_); }
  Value is_owned(Value index) const;
  void lose_late_pieces() const;
  void fail_request(Value request) const;  // Leaves unless it can.

  // `transport = ud` (direction_ud.cc).
  Value can_move_datagram(ActionKind kind, Value index) const;
  void move_datagram(ActionKind kind, Value index) const;

  // Errors (direction_errors.cc).
  Value can_time_out(ActionKind kind) const;
  void pay_for_time_out(ActionKind kind) const;
  void requester_fails(int64_t first_status);
  void responder_fails() const;
  Value has_accepted() const { return placing() || delayed() || unexecuted(); }  // And could lose it.
  Value is_unread_word(Value index) const;
  Value would_keep_accepted() const;  // As has_accepted() once dead values are gone.
  void lose_placement_queue();
  void drop_packets() const;
  void truncate_items(Value size) const;
  void clear_completions() const;
  // A death that may be silent begins so. It takes its digit of the way, and gives the rest and whether the
  // end falls silent now.
  std::pair<Value, Value> drop_last_requests(Value digits) const;
  void fade() const { state_.fading.set(code_, !state_.silent.get(code_)); }
  Value fading() const { return state_.fading.get(code_); }
  void fall_silent() const;
  Value reaches_no_responder() const;  // It is in error, the path is cut, or all has vanished.

  // Failed requests (direction_failed.cc).
  Value has_failed_requests() const { return plan_.late_errors ? error() && state_.requests.size(code_) : 0; }
  Value sending() const { return state_.sending.get(code_); }
  // In error, so many of the first entries of `requests` can still be acknowledged.
  Value has_placed_all() const;  // Of its present connection.
  Value served() const { return plan_.late_successes ? state_.accepted.get(code_) : 0; }
  void fail_served_requests() const;
  Value oldest_is_spent() const;
  void complete_in_error() const;
  void stop_failed_requests() const;  // They neither send nor land any more.

  Value error() const { return state_.error.get(code_); }
  Value has_failed() const { return error() || state_.timed_out.get(code_); }
  Value responder_error() const { return is_deaf(codegen_, peer_of(end_)); }
  Value placing() const { return state_.placing.get(code_); }
  Value has_packets() const { return state_.items.size(code_) > placing(); }
  Value has_requests() const {  // That have not failed.
    return state_.requests.size(code_) != 0 && (plan_.late_errors ? !error() : 1);
  }
  Value entries_that_may_land() const {
    return select(has_failed_requests(), state_.requests.size(code_), state_.accepted.get(code_));
  }
  Value has_completion() const { return state_.completions.size(code_) != 0; }
  Value has_room(uint32_t thread) const;                        // As that one sees it.
  Value buffered_places(uint32_t except_thread = kNone) const;  // Kept for posts in store buffers.
  Value has_notice() const { return state_.notices.size(code_) != delayed(); }
  Value notices_full() const { return state_.notices.size(code_) >= state_.notices.capacity(); }
  Value drained() const;
  Value is_active() const { return has_any(state_.activity()); }
  Value answered() const { return state_.answered.get(code_); }
  Value unexecuted() const { return state_.unexecuted.size(code_); }
  Value item(Value index, Part part) const { return state_.items.get(code_, index, part); }
  Value item_is(Value index, Item kind) const { return state_.item_kinds.is(item(index, Part::kKind), kind); }
  Value item_is_atomic(Value index) const;
  Value runs_on_accept(Value index) const { return plan_.defers_atomics ? 0 : item_is_atomic(index); }
  Value source_of(Value index) const { return item(index, Part::kValue) - state_.items.low(Part::kValue); }

  int64_t wake_self() const { return codegen_.wake_direction(end_); }
  // A thread is left out before the set is made, as another may share its bit.
  int64_t wake_senders(uint32_t except_thread = kNone) const;
  int64_t wake_receivers() const;
  int64_t wake_on_accept() const { return wake_self() | wake_receivers(); }

 private:
  enum class Routine : uint8_t { kAccept, kAcknowledge, kRemoveItem, kFail, kOvertake, kDropMarks };
  // Calls a function of this direction, which is written at its first use.
  Value call(Routine routine, Value argument, const Emitter::Body& body);

  Value has_any(const std::vector<const Column*>& columns) const;
  Value are_all_unseen() const;
  AdapterMemory local_memory() const { return {codegen_, end_}; }
  AdapterMemory remote_memory() const { return {codegen_, peer_of(end_)}; }
  bool moves_notices() const { return plan_.eager_notices && state_.item_kinds.has(Item::kNotice); }
  Value due(Value index, Part part) const { return state_.requests.get(code_, index, part); }
  Value due_is(Value index, Due kind) const { return state_.due_kinds.is(due(index, Part::kKind), kind); }
  void push_items(const Post& post, const PostOperands& operands, Value fenced_by) const;
  void push_dues(const Post& post, const PostOperands& operands) const;
  void complete(Value id) const;
  void acknowledge_oldest() const;
  void complete_with_error(Value id) const;
  Value count_requests(const Queue& queue, Value first) const;  // That end from that entry on.
  Queue::Entry failed_request(Value id) const;
  Value count_served_entries() const;
  void keep_results(Value accepted, Value untouched = 0) const;
  void drop_held_packets(Value entries, Value senders) const;
  Value first_held_for_good(Value entries) const;
  void fail_requests(Value gives_up) const;  // If the requester itself does, none succeeds.
  void post_in_error(Value id) const;
  void note_late_transmission() const;
  Value has_unsent_packets() const { return first_untransmitted() != state_.items.size(code_); }
  void drop_unsent_packets() const;
  Value oldest_is_sending() const;
  Value count_placing(Item kind) const;
  void accept();
  void accept_probe(Value at) const;
  void overtake(Value index) const;
  void drop_marks();
  void forget_marks() const;
  void place_item(Value index);
  void accept_atomic(Value at) const;
  Value has_update() const;
  Value update_waits() const;
  Value run_item(Value at) const;
  void note_accepted() const;
  void fetch_item(Value index) const;
  std::pair<Value, Value> update_of(Value at, Verb verb, Value old) const;
  Value first_untransmitted() const;

  Value first_of_connection(Value index) const;  // These three are as in reference/fabric/rules.h,
  void pass_earlier_connections() const;
  Value next_notice() const;  // but this gives -1 for none.
  void remove_leading_item(Value index);
  void move_notice(Value index);
  void delay_notice(Value index) const;
  void drop_delayed_notices() const;
  void write_result(Value index) const;
  void abandon_atomics() const;
  void for_each_word_in(uint32_t region, const std::function<void(const Queue&, Value)>& body) const;
  Value is_held_up(Value index) const;
  void finish_serving(Value index) const;
  Value is_disconnected() const;
  void push_pieces(const Post& post, const PostOperands& operands) const;
  Value piece(Value index, Part part) const { return state_.pieces.get(code_, index, part); }
  Value piece_is(Value index, PieceStage stage) const {
    return piece(index, Part::kKind) == static_cast<int64_t>(stage);
  }
  void set_piece(Value index, Value stage, Queue::Entry entry) const;
  Value can_move(ActionKind kind, Value index, Value others_arrived, Value others_done) const;
  void move_at_requester(Value index) const;
  void move_at_responder(Value first, Value index) const;
  void accept_word(Value index) const;
  Value is_late(Value index) const { return error() || index < late_pieces(); }
  void complete_alone(Value request, Value status) const;
  void accept_notice(Value first, Value index, bool misses = false) const;
  void queue_notice(Queue::Entry entry) const;  // It takes a receive.
  void send_datagram(Value value) const;
  Value has_too_many_datagrams() const;
  void complete_any(Value first, Value index, Value request) const;
  Value has_wrong_key(const Queue& queue, Value index) const;
  Value item_has_wrong_key(const Queue& queue, Value index) const;
  void add_orphan(const Queue& queue, Value index, Value turn) const;
  void advance_orphans(Value atomic) const;  // That one is about to run.
  void revoke_for(Value region) const;
  static void add_grant(const Post& post, const PostOperands& operands, Queue::Entry& entry);
  void clear_grant(const Queue& queue, Value index) const;
  void make_stale() const;
  void close_last_request() const;
  Value needs_no_turn(Value stale_index) const;
  Value first_stale_accepted(Value index) const;  // Or -1.
  void blur_fits(StaleFit worst) const;
  void refit(Value first, Value last) const;
  void bring_in_stale(Value first, Value index) const;
  Value stale_atomics_before(Value index) const;
  void accept_alone(Value others_in_flight, Value follows_copy = 0);
  const Strays& strays() const { return codegen_.program.strays(end_); }
  void leave_out_if(Value condition, Points::Queue why) const;
  Value copy(Value index, Part part) const { return state_.copies.get(code_, index, part); }
  Queue::Entry copy_of(Value index, bool with_immediate = true) const;
  void leave_copy(Queue::Entry entry) const;
  void leave_gap() const;
  std::pair<Value, Value> series_of(Value index) const;
  void use_numbers_up_to(Value index) const;
  Value first_copy_taken(Value index) const;  // Leaves unless it is that one's turn.
  void bring_in_copies(Value first, Value last) const;
  void note_post() const;
  void strays_meet_requesters_reset() const;

  const Codegen& codegen_;
  Emitter& code_;
  EndId end_;
  const QueuePair& queue_pair_;
  const Direction& plan_;
  const DirectionLayout& state_;
  std::map<Routine, Function> routines_;
};

// Gives the wake set.
int64_t reset_end(std::vector<DirectionCode>& directions, EndId end, Value number);

void change_key(const Codegen& codegen, uint32_t region);
void post_receive(const Codegen& codegen, uint32_t pool);
void see_doorbells(const Codegen& codegen, EndId end);  // Its adapter has seen all its receives.

// Puts an end in error, unless it is, and gives the wake set.
int64_t fail_end(std::vector<DirectionCode>& directions, EndId end, int64_t first_status);
// Likewise, unless its dead adapter ignores that.
int64_t close_end(const Codegen& codegen, std::vector<DirectionCode>& directions, EndId end);

}  // namespace ringcheck::compiler
