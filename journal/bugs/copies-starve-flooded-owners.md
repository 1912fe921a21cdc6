# Copies starved the owners of flooded accounts

**How it showed.** A stranger used five tokens on each victim's account. Then 8,000 other accounts sent copies to every box, 32,000 a second, while 15 boxes had two cores.
Of 60 victims, 12 to 18 got no key for their first try. Bystanders all got theirs, and at `4d1ed8c` so did the victims. An independent tester of the floods found it.

**Cause.** Two fixes shared one queue. Calls for [an account with many tokens](fresh-token-flood.md) were `common`, and so were [copies at a box that is not designated](copies-outrank-people.md). A bystander goes on to a designated box, but a victim was `common` there too.

**Fix.** At a designated box such an account's calls have a rank of their own, `flooded`, with as many turns as `common`.

**Cost.** While a flood fills both ranks, each of the lower ones gets about half the turns that it got. The metrics have one more rank, and `ShuttingOutHonestCalls` counts it.

**Test.** `no_flood_of_another_kind_shuts_out_a_flooded_account_a_hedge_or_an_owners_last_guess` in `crates/host/src/policy/admission/`. In one run of the tester's script all 60 victims had their key within 2 s.
Of 60 owners who had made five typos on one sign-in, 7 had none, against 9 to 16 at `4d1ed8c`. That was [a flood of much used tokens](fixed-tokens-starve-owners.md).

**Review.** A second tester had the attackers first use five tokens on their own accounts, so that their copies were `flooded` too. Then 3 to 7 of 60 victims got no key. That is [a bug of its own](fixed-tokens-starve-owners.md), since mended.
That tester also saw that a flood of this rank left a new gateway's opens one turn in nine. Strangers' turns now grow with either rank's.
The tests were later seen to fail: the first with such calls ranked `common`, and the second with strangers' turns that follow only `common`, or neither rank.

**Since.** Gateways now [prove a key](../gateway-keys.md), so strangers and standing have gone, with their tests.
