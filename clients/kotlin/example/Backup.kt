// Turns a backup on, loses the phone, mistypes, and restores. The README says how to run it.

import hushvault.*
import java.io.File
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking

/** A real app encrypts each item under a key in the Android Keystore, and keeps it in noBackupFilesDir. */
class Keychain : SecureStore {
    private val items = java.util.concurrent.ConcurrentHashMap<String, String>()
    override fun getItem(item: String) = items[item]
    override fun setItem(item: String, text: String) = items.set(item, text)
}

fun main(arguments: Array<String>) = runBlocking {
    val (fleetFile, name) = arguments
    val client = Client(File(fleetFile).readText())
    fun phone() = Backup(client, name, Keychain()) { Grant(System.getenv("HUSHVAULT_TOKEN")) } // Ask your account service.

    println("4821: ${checkPassword("4821")?.reason}")
    val key = when (val report = phone().use { it.turnOn("plum-tree-41") }) {
        is Report.Done -> report.value.key
        is Report.NotDone -> error(report.setback.reason)
    }

    phone().use { backup ->
        launch { backup.prepare() } // When the screen appears.
        for (typed in listOf("plum-tree-14", "plum-tree-41")) {
            backup.typed(Field.CURRENT, typed) // After each key.
            println(when (val report = backup.restore(typed)) {
                is Report.Done -> if (report.value.key.contentEquals(key)) "The key is back." else "Another key."
                is Report.NotDone -> report.setback.guessesLeft?.let { "Wrong password. $it tries left." } ?: report.setback.reason
            })
        }
    }
}
