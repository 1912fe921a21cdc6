package hushvault

import java.io.File
import kotlin.coroutines.cancellation.CancellationException

/**
 * One account on one phone. Keep it for as long as the password screen is shown, and then close it.
 *
 * Calls may be made from any thread, the main one included, and run one after another. Each call with a password is
 * a guess, so disable the button while one runs. To stop a call, cancel its coroutine, and see [watch].
 *
 * @param name what the app itself knows and remembers, never something that came with the credentials. Whoever can
 *   change the name under which an app enrolls gets ten more guesses at its password.
 * @param receiptFolder where the library keeps the receipt of a change, so that a restart in the middle of one costs no
 *   guess. Give every account the same. Without it or [onReceipt], a change of password, a reset and a repair are refused.
 * @param onReceipt for an app that stores the receipt itself. It gets it before a write leaves the phone, on that call's
 *   thread. It must have stored it when it returns, and must not throw.
 * @param storedReceipt the receipt that such an app has stored, if any.
 * @param onObstacle hears within two seconds why a call is still waiting, on that call's thread. It must not throw.
 * @throws SetupException if the credentials are for another name or fleet. Nothing is sent.
 */
class Account(
    client: Client,
    name: String,
    credentials: String,
    options: Options = Options(),
    onReceipt: ((String) -> Unit)? = null,
    storedReceipt: String? = null,
    receiptFolder: File? = null,
    onObstacle: (Obstacle) -> Unit = {},
) : AutoCloseable {
    private val receipts = RawReceipts(receiptFolder?.path, storedReceipt?.withoutHalfPairs(), onReceipt != null)
    private val session = RawSession(client, name.wholeOrEmpty(), credentials.wholeOrEmpty(), options, receipts, object : RawListener {
        override fun tell(obstacle: Obstacle) = onObstacle(obstacle)
        override fun keep(receipt: String) = onReceipt?.invoke(receipt) ?: Unit
    })

    /** Take one just before you launch each call that may be cancelled, outside its coroutine, which may never run. */
    fun watch() = Watch(session.watch())

    /** Null if every write is settled. An app that stores receipts itself stores this once the person has seen an outcome. */
    val receipt: String? get() = session.receipt()

    /** After `OWN_CHANGE`, when the call began whose new password is in force, in milliseconds since 1970. Null if it is as it was. */
    val passwordSetAt: Long? get() = session.passwordSetAt()

    /** Says that the person has seen the latest outcome, so the folder need not keep a receipt that it has settled. */
    suspend fun acknowledge() = session.acknowledge()

    /** Does all that needs no password. Launch it when the screen appears: any other call takes over from it. */
    suspend fun prepare() = session.prepare(false, null)

    /** Prepares, and then probes the gateway for up to 15 s, so that the tap does not find it slow or dead. */
    suspend fun standBy() = session.prepare(true, null)

    /**
     * Call this with the field's whole [text] after each change, so that the password is stretched before the tap.
     * It returns at once and sends nothing. The call at the tap still takes the password itself.
     */
    fun typed(field: Field, text: String) = session.typed(field, text.withoutHalfPairs())

    /** Stores a [key] of 32 bytes under [password]. */
    suspend fun enroll(password: String, key: ByteArray) = call(RawRequest.Enroll(password, key), password)

    /** Makes one try. A wrong password costs one guess, and a right one none. */
    suspend fun recover(password: String) = call(RawRequest.Recover(password), password)

    /** Puts the same key under a new password. It costs one guess if [current] is wrong. */
    suspend fun changePassword(current: String, new: String) = call(RawRequest.ChangePassword(current, new), current, new)

    /** Puts a new key under the same password. It costs one guess if [password] is wrong. */
    suspend fun replaceKey(password: String, key: ByteArray) = call(RawRequest.ReplaceKey(password, key), password)

    /** Erases the record, and keeps the count of wrong guesses. It costs one guess if [password] is wrong. */
    suspend fun erase(password: String) = call(RawRequest.Erase(password), password)

    /** Replaces a forgotten password, for a phone that still holds the key. It costs no guess and returns none. */
    suspend fun resetPassword(key: ByteArray, new: String) = call(RawRequest.ResetPassword(key, new), new)

    /** A reset that also replaces a record with another pepper. Its token must have the claim `pepper_tag`. */
    suspend fun repair(key: ByteArray, new: String) = call(RawRequest.Repair(key, new), new)

    /** Erases the key and locks the name for good, without a password. Success is [Outcome.Locked]. */
    suspend fun delete() = call(RawRequest.Delete)

    /** Whether the last call found the record in the fleet file's predecessor. If so, call [moveToSuccessor]. */
    suspend fun shouldMove() = session.shouldMove()

    /** Moves the record and its count from the predecessor. Success is [Outcome.Active]. It costs one guess if [password] is wrong. */
    suspend fun moveToSuccessor(password: String) = call(RawRequest.MoveToSuccessor(password), password)

    /** Says how many guesses are left, and costs none. */
    suspend fun status() = call(RawRequest.Status)

    /** Learns the outcome of the write that a [receipt] is for. It takes no password, and costs no guess. */
    suspend fun resume(receipt: String) = call(RawRequest.Resume(receipt))

    /** Takes newer credentials for the same name, and keeps what is known of tries in doubt. */
    suspend fun renew(credentials: String) = session.renew(credentials.wholeOrEmpty())

    /** Closes the connections and forgets any try in doubt, as soon as no call is running. */
    override fun close() = session.close()

    private suspend fun call(request: RawRequest, vararg passwords: String): Outcome = when {
        passwords.any(HALF_PAIR::containsMatchIn) -> {
            // The library must hear that a write was asked for, so it gets another that is invalid.
            if (request !is RawRequest.Recover && request !is RawRequest.MoveToSuccessor) call(RawRequest.Erase(""))
            Outcome.Invalid("the password is not valid Unicode; type it again")
        }
        request is RawRequest.Status -> checkNotNull(session.call(request, null))
        else -> session.watch().use { watch ->
            try {
                checkNotNull(session.call(request, null))
            } catch (cancelled: CancellationException) {
                // The call may have ended all the same. The library must not take its outcome as heard.
                watch.mayBeCommitted()
                throw cancelled
            }
        }
    }
}

/** Says what became of one call that was cancelled: the one that was launched just after [Account.watch]. */
class Watch internal constructor(private val raw: RawWatch) {
    /**
     * Read this once the cancelled call has ended, and before the next. True means that it counts as [Outcome.Unknown],
     * and false as [Outcome.Refused]. The same call, made again after that, gives its result and costs no second guess.
     */
    val mayBeCommitted: Boolean get() = raw.mayBeCommitted()
}

/** A keyboard can produce half a surrogate pair midway. It has no form in UTF-8, and the bindings would throw. */
private val HALF_PAIR = Regex("\\p{Cs}")

private fun String.withoutHalfPairs() = replace(HALF_PAIR, "")

/** Text with half a pair becomes empty, which is no name and no credentials. */
internal fun String.wholeOrEmpty() = if (contains(HALF_PAIR)) "" else this

/** Gives null for a password that is good enough to enroll. It is cheap enough to call at every keystroke. */
fun checkPassword(password: String, leastBits: UInt? = null): Weakness? =
    rawCheckPassword(password.withoutHalfPairs(), leastBits)

/** Whether the record has another pepper, which is what [Account.repair] is for. */
val Outcome.isOtherPepper: Boolean get() = this is Outcome.Denied && reason == Obstacle.OTHER_PEPPER.reason

/** In English, for a person. */
val Obstacle.reason: String get() = rawObstacleReason(this)

/** In English, for a person. */
val Weakness.reason: String get() = rawWeaknessReason(this)

/** A word that an app can branch on and translate. */
val Outcome.Denied.code: String get() = rawCode(true, reason)

/** A word that an app can branch on and translate. */
val Outcome.Invalid.code: String get() = rawCode(false, reason)
