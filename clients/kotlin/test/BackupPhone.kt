// The phone of clients/cases/backup.py, whose README has the requests.

import hushvault.*
import java.net.URI
import kotlinx.coroutines.runBlocking

/** The script is both the secure store and the account service. */
private class Script(private val address: String, private val locks: String) : SecureStore {
    fun ask(vararg request: String): List<String> = with(URI("http://$address").toURL().openConnection()) {
        doOutput = true
        getOutputStream().use { it.write(request.joinToString("\t").toByteArray()) }
        getInputStream().use { it.readBytes().decodeToString() }.split("\t").drop(1)
    }

    override fun getItem(item: String) = ask("get", item).firstOrNull()

    override fun lockFolder() = locks

    override fun setItem(item: String, text: String) {
        ask("set", item, text)
    }
}

private lateinit var backup: Backup

fun main() = runBlocking {
    for (line in generateSequence(::readlnOrNull)) {
        println(when (val report = obey(line.split("\t") + listOf("", ""))) {
            is Report.Done -> "done ${shown(report.value)}"
            is Report.NotDone -> with(report.setback) { "${next.name.lowercase()} $code ${guessesLeft ?: ""}" }
        })
    }
}

private fun shown(value: Any?): String = when (value) {
    is On -> "${shown(value.key)} ${value.guessesLeft}"
    is ByteArray -> value.toHexString()
    is List<*> -> value.joinToString(" ", transform = ::shown)
    is String -> value
    else -> ""
}

private suspend fun obey(fields: List<String>): Report<Any> {
    val (request, first, second) = fields
    return when (request) {
        "backup" -> {
            val script = Script(fields[3], fields[6])
            val options = Options(site = 0u, deadlineMs = fields[4].toUInt())
            backup = Backup(Client(first), second, script, options, passwordCheck = fields[5] == "checks") { startOver ->
                val grant = script.ask("grant", "${startOver ?: ""}")
                Grant(grant[0], grant[1].toInt(), grant.drop(2))
            }
            Report.Done(Unit)
        }
        "prepare" -> Report.Done(backup.prepare())
        "typed" -> Report.Done(backup.typed(Field.valueOf(first.uppercase()), second))
        "status" -> backup.status()
        "keys" -> backup.keys()
        "turn_on" -> backup.turnOn(first)
        "restore" -> backup.restore(first)
        "change_password" -> backup.changePassword(first)
        "start_over" -> backup.startOver(first)
        "check_password" -> backup.checkPassword(first)
        "turn_off" -> backup.turnOff(first)
        "recovery_code" -> backup.recoveryCode()
        "restore_with_code" -> backup.restoreWithCode(first)
        "wrap_for_passkey" -> backup.wrapForPasskey(first.hexToByteArray())
        "restore_with_passkey" -> backup.restoreWithPasskey(first, second.hexToByteArray())
        else -> error("no such request: $request")
    }
}
