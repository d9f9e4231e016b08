# Questions at the admin port took a forwarder's route away

**Found by** a reader of the code, who then showed it: 380 local clients with no token asked `/endings`, and the router's route changed 7 times in 10 s.

**Cause.** The packet thread answered all waiting questions in one pass. Each of these searches 131,072 entries, and 128 can wait.

**Fix.** Answers get a quarter of that thread's time, 2 ms at once. Searches have a queue of their own, and the two queues take turns, so `/ready` still answers.

**Cost.** A crowd of questions is answered more slowly.

**Test.** `AdminTest.ACrowdOfQuestionsDoesNotHoldUpThePacketThread`.
