package hushvault

/** What a call of a [Backup] comes to. Printing one never shows a key or a recovery code. */
sealed interface Report<out T> {
    class Done<T>(val value: T) : Report<T>

    data class NotDone(val setback: Setback) : Report<Nothing>
}

/** The vault holds this key. */
class On(val key: ByteArray, val guessesLeft: Int)

/**
 * One person's backup key on one device. `docs/apps.md` says what each call does.
 *
 * Calls may be made from any thread, and run one after another. The app may be killed, or cancel a call, at any step.
 *
 * @param name what the app itself knows, never something that came from the account service.
 * @param store is called on the calling thread, so do not give a slow one to calls from the main thread.
 * @param passwordCheck stores what [checkPassword] needs. Whoever reads the store can then test passwords without limit.
 * @param onObstacle hears within two seconds why a call is still waiting. It must not throw.
 * @param credentials asks the account service. If it gets a number, the person gives up their backup: if that is still
 *   their generation, the service first deletes its name and raises it.
 */
class Backup(
    client: Client,
    name: String,
    store: SecureStore,
    options: Options = Options(),
    passwordCheck: Boolean = false,
    onObstacle: (Obstacle) -> Unit = {},
    credentials: suspend (startOver: Int?) -> Grant,
) : AutoCloseable {
    private val raw = RawBackup(client, name.wholeOrEmpty(), store, options, passwordCheck, object : RawApp {
        override suspend fun grant(startOver: Int?) = credentials(startOver)
        override fun tell(obstacle: Obstacle) = onObstacle(obstacle)
    })

    /** Does all that needs no password. Launch it when a password screen appears: any other call takes over from it. */
    suspend fun prepare() = raw.prepare(null)

    /** Takes a field's whole text after each change, to stretch it before the tap. It sends nothing, and needs [prepare]. */
    fun typed(field: Field, text: String) = raw.typed(field, text.wholeOrEmpty())

    /** Gives the key to encrypt under. Call it before each upload. */
    suspend fun status() = call(RawBackupCall.STATUS, value = ::on)

    /** Every key that this device has held, the latest first. */
    suspend fun keys() = call(RawBackupCall.KEYS) { it.keys }

    suspend fun turnOn(password: String) = call(RawBackupCall.TURN_ON, password, value = ::on)

    /** A wrong password costs a guess. */
    suspend fun restore(password: String) = call(RawBackupCall.RESTORE, password, value = ::on)

    suspend fun changePassword(new: String) = call(RawBackupCall.CHANGE_PASSWORD, new, value = ::on)

    /** If this device lacks the vault's key, this has it **destroyed**, and a new one takes its place. */
    suspend fun startOver(new: String) = call(RawBackupCall.START_OVER, new, value = ::on)

    /** A miss costs no guess. */
    suspend fun checkPassword(password: String) = call(RawBackupCall.CHECK_PASSWORD, password) {}

    /** A wrong password costs a guess. */
    suspend fun turnOff(password: String) = call(RawBackupCall.TURN_OFF, password) {}

    suspend fun recoveryCode() = call(RawBackupCall.RECOVERY_CODE) { it.text }

    suspend fun restoreWithCode(typed: String) = call(RawBackupCall.RESTORE_WITH_CODE, typed) { it.keys.first() }

    /** [secret] is the 32 bytes from a passkey's PRF. */
    suspend fun wrapForPasskey(secret: ByteArray) = call(RawBackupCall.WRAP_FOR_PASSKEY, "", secret) { it.text }

    suspend fun restoreWithPasskey(wrapped: String, secret: ByteArray) =
        call(RawBackupCall.RESTORE_WITH_PASSKEY, wrapped, secret) { it.keys.first() }

    override fun close() = raw.close()

    private fun on(report: RawReport) = On(report.keys.first(), report.guessesLeft)

    private suspend fun <T> call(
        call: RawBackupCall,
        text: String = "",
        secret: ByteArray = ByteArray(0),
        value: (RawReport) -> T,
    ): Report<T> {
        val report = checkNotNull(raw.call(call, text.wholeOrEmpty(), secret, null))
        return report.setback?.let { Report.NotDone(it) } ?: Report.Done(value(report))
    }
}
