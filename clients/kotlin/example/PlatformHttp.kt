import hushvault.HttpStack
import java.net.HttpURLConnection
import java.net.URI
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.withContext

/** An app's own stack, here that of the JVM and of Android 13 or later. Pass it as `Client(fleet, PlatformHttp)`. */
object PlatformHttp : HttpStack {
    /** No gateway's reply is longer, not even a fleet file. */
    private const val LONGEST_REPLY = 64 * 1024

    override suspend fun post(url: String, body: ByteArray): ByteArray = withContext(Dispatchers.IO) {
        with(URI(url).toURL().openConnection() as HttpURLConnection) {
            // A blocked thread cannot be cancelled, so it must end by itself.
            connectTimeout = 10_000
            readTimeout = 10_000
            doOutput = true
            setRequestProperty("Content-Type", "application/octet-stream")
            outputStream.use { it.write(body) }
            check(responseCode == 200) { "the gateway answered $responseCode" }
            inputStream.use { it.readNBytes(LONGEST_REPLY) }
        }
    }
}
