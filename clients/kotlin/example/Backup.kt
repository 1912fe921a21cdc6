// Turns a backup on, loses the phone, mistypes, and restores. The README says how to run it.

import hushvault.*
import java.io.File
import kotlin.io.path.createTempDirectory
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking

fun main(arguments: Array<String>) = runBlocking {
    val (fleetFile, name) = arguments
    val client = Client(File(fleetFile).readText())
    val folder = createTempDirectory().toFile() // On Android, take noBackupFilesDir.
    fun phone(it: String) = Backup(client, name, folderStore("$folder/$it")) { Grant(System.getenv("HUSHVAULT_TOKEN")) } // Ask your account service.

    println("4821: ${checkPassword("4821")?.reason}")
    val key = when (val report = phone("old").use { it.turnOn("plum-tree-41") }) {
        is Report.Done -> report.value.key
        is Report.NotDone -> error(report.setback.reason)
    }

    phone("new").use { backup ->
        launch { backup.prepare() } // When the screen appears.
        for (typed in listOf("plum-tree-14", "plum-tree-41")) {
            backup.typed(Field.CURRENT, typed) // After each key.
            println(when (val report = backup.restore(typed)) {
                is Report.Done -> if (report.value.key.contentEquals(key)) "The key is back." else "Another key."
                is Report.NotDone -> report.setback.guessesLeft?.let { "Wrong password. $it tries left." } ?: report.setback.reason
            })
        }
    }
    check(folder.deleteRecursively())
}
