// The phone of clients/cases/README.md, with the requests for a native library.

import hushvault.*
import java.io.File
import kotlinx.coroutines.*

private lateinit var client: Client
private lateinit var account: Account
private lateinit var started: Job
private lateinit var watch: Watch
private var latest: Outcome? = null
private var stack: HttpStack? = null
private var receipt = "none"
private var folder: File? = null
private var told = listOf<Obstacle>()

// One thread does everything, as an app's main thread would.
fun main() = runBlocking {
    while (true) {
        val line = withContext(Dispatchers.IO) { readlnOrNull() } ?: break
        val reply = try {
            obey(line.split("\t"))
        } catch (_: InternalException) {
            listOf("threw")
        }
        println(reply.joinToString("\t"))
    }
    coroutineContext.cancelChildren()
}

private suspend fun CoroutineScope.obey(fields: List<String>): List<Any> {
    val (request, first, second) = fields + listOf("", "")
    val ok = listOf("ok")
    return when (request) {
        "account" -> listOf(signIn(fields.drop(1)))
        "prepare" -> ok.also { account.prepare() }
        "enroll" -> fieldsOf(account.enroll(first, second.hexToByteArray()))
        "recover" -> fieldsOf(account.recover(first))
        "status" -> fieldsOf(account.status())
        "change_password" -> fieldsOf(account.changePassword(first, second))
        "replace_key" -> fieldsOf(account.replaceKey(first, second.hexToByteArray()))
        "erase" -> fieldsOf(account.erase(first))
        "reset_password" -> fieldsOf(account.resetPassword(first.hexToByteArray(), second))
        "repair" -> fieldsOf(account.repair(first.hexToByteArray(), second))
        "delete" -> fieldsOf(account.delete())
        "move" -> fieldsOf(account.moveToSuccessor(first))
        "should_move" -> listOf(account.shouldMove())
        "resume" -> fieldsOf(account.resume(first))
        "receipt" -> listOf(receipt)
        "acknowledge" -> ok.also { account.acknowledge() }
        "folder" -> ok.also { folder = first.ifEmpty { null }?.let(::File) }
        "unsettled" -> listOf(account.receipt ?: "none")
        "refresh" -> listOf(client.refresh()?.toHexString() ?: "none")
        "adopt" -> listOf(orObjection { client.adopt(first.hexToByteArray()) })
        "generation" -> when (val named = client.nameInGeneration(first, second.toInt(), fields.drop(3), Options(0u, 60_000u))) {
            is Naming.Confirmed -> listOf("confirmed", named.name.toByteArray().toHexString())
            is Naming.Failed -> fieldsOf(named.outcome)
        }
        "told" -> listOf("told") + told.map { it.name.lowercase() }
        "typed" -> ok.also { account.typed(Field.valueOf(first.uppercase()), second) }
        "renew" -> listOf(orObjection { account.renew(first) })
        "start", "withhold" -> ok.also {
            watch = account.watch()
            started = launch(start = if (request == "start") CoroutineStart.UNDISPATCHED else CoroutineStart.LAZY) { obey(fields.drop(1)) }
        }
        "join" -> ok.also { started.join() }
        "cancel" -> started.cancelAndJoin().let { listOf(if (watch.mayBeCommitted) "unknown" else "refused") }
        "stack" -> ok.also { stack = if (first == "own") Unmasking else null }
        "weakness" -> listOf(checkPassword(first, second.toUIntOrNull())?.reason ?: "ok")
        "post" -> ok.also { runCatching { PlatformHttp.post(first, ByteArray(1)) } }
        "halved" -> obey(fields.drop(1).map { it.replace('%', '\ud83d') })
        "printed" -> listOf("$latest")
        "vector" -> {
            val (memory, passes, lanes) = fields.slice(5..7).map(String::toUInt)
            val cost = Stretching(memory, passes, lanes)
            rawVector(first, second, fields.getOrNull(8), fields[3], cost, fields[4].hexToByteArray())
        }
        else -> error("no such request: $request")
    }
}

private object Unmasking : HttpStack {
    override suspend fun post(url: String, body: ByteArray) = PlatformHttp.post(url.replace(".invalid", ""), body)
}

private fun signIn(fields: List<String>) = orObjection {
    val (fleet, name, credentials, deadlineMs) = fields
    if (::account.isInitialized) account.close()
    told = listOf()
    val options = Options(site = 0u, deadlineMs = deadlineMs.toUInt())
    if (fleet.isNotEmpty()) client = Client(fleet, stack, allowTestFleets = true)
    val stored = fields.getOrNull(4)
    val keep = { text: String -> receipt = text }.takeIf { stored != "unsaved" }
    account = Account(client, name, credentials, options, keep, stored.takeIf { keep != null }, folder) { told += it }
}

private inline fun orObjection(step: () -> Unit) = try {
    step()
    "ok"
} catch (objection: SetupException) {
    if (objection is SetupException.Denied) "denied" else "invalid"
}

private fun fieldsOf(outcome: Outcome): List<Any> {
    latest = outcome
    return when (outcome) {
        is Outcome.Enrolled -> listOf("enrolled", outcome.guessesLeft)
        Outcome.Exists -> listOf("exists")
        Outcome.Changed -> listOf("changed")
        Outcome.Erased -> listOf("erased")
        is Outcome.Key -> listOf("key", outcome.key.toHexString(), outcome.guessesLeft)
        is Outcome.Wrong -> listOfNotNull("wrong", outcome.guessesLeft, "outdated".takeIf { outcome.isOutdated })
        is Outcome.Active -> listOf("active", outcome.guessesLeft)
        Outcome.Locked -> listOf("locked")
        Outcome.NoAccount -> listOf("no_account")
        is Outcome.Refused -> listOf("refused", outcome.obstacle.name.lowercase())
        is Outcome.Unknown -> listOf("unknown", outcome.obstacle.name.lowercase())
        is Outcome.Denied -> if (outcome.isOtherPepper) listOf("denied", "other_pepper") else listOf("denied")
        is Outcome.Invalid -> listOf("invalid")
    }
}
