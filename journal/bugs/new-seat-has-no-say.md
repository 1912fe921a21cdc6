# A power cut as a seat was added kept three boxes of four closed

**How it showed.** An independent review cut the power just as a fourth seat got its vote, and left one old box down. No order opened the vault, on TPMs or on stand-ins.

**Cause.** The copies needed three chips of four, and the new one had no say, for two reasons. Since [orders name incarnations](../orders-name-incarnations.md), the tool named only the seats that a ledger showed. And a stand-in that joins late begins with lost marks, which it regained only after it had its vote.

**Fix.** An order names every running box whose chip is not retired. A box regains its marks as soon as it is a learner in every log while its chip has no vote, since no earlier incarnation can then help to commit anything more. A new seat asks for its vote only after that.

**Cost.** A new seat waits for one more write to its chip.

**Test.** `an_order_names_a_box_whose_seat_no_ledger_shows_yet`. In the simulator's changes of seats new stand-ins now begin with lost marks, and no seat may count before its chip has them.
