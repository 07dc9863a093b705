# Workers with SIGTERM handed nothing over

State: fixed

- **Found by** a tester of the limits (a model). Four were lost together beside four equal newcomers, and a proof fell from 7.8e7 states to none.
- **Cause.** A drain asked for the room that levels would need for the peak. Cells fill half of any group with what they can do without.
- **Fix.** A proof may move to workers that its peak would fill to three quarters. One that has had SIGTERM leaves whatever the room, if any member stays.
- **Cost.** None.
- **Test.** `Unequal.WorkersWithNoticeLeaveAProofHoweverMuchItHolds`.
