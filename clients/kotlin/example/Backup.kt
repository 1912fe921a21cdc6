// Sets a backup password, loses the phone, mistypes, and recovers. The README says how to run it.

import hushvault.*
import java.io.File
import java.security.SecureRandom
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking

fun main(arguments: Array<String>) = runBlocking {
    val (fleetFile, name) = arguments
    val credentials = System.getenv("HUSHVAULT_TOKEN")
    val client = Client(File(fleetFile).readText())
    val receipts = File("out/receipts") // On Android, a folder in noBackupFilesDir.
    val key = ByteArray(32).also(SecureRandom()::nextBytes)

    println("4821: ${checkPassword("4821")?.reason}")
    Account(client, name, credentials, receiptFolder = receipts).use { account ->
        val outcome = account.enroll("plum-tree-41", key)
        println(outcome)
        if (outcome is Outcome.Enrolled && outcome.guessesLeft < 10) {
            println("Warning: wrong passwords were tried on this account before. Tries left: ${outcome.guessesLeft}.")
        }
    }

    Account(client, name, credentials, receiptFolder = receipts) { obstacle -> println("Still trying: ${obstacle.reason}") }.use { account ->
        launch { account.prepare() } // When the screen appears.
        for (typed in listOf("plum-tree-14", "plum-tree-41")) {
            account.typed(Field.CURRENT, typed) // After each key.
            when (val outcome = account.recover(typed)) {
                is Outcome.Key -> println(if (outcome.key.contentEquals(key)) "The key is back." else "Another key.")
                is Outcome.Wrong -> println("Wrong password. ${outcome.guessesLeft} tries left.")
                else -> println(outcome)
            }
            account.acknowledge()
        }
    }
}
