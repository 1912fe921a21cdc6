import Foundation
#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// Sends HTTPS through a session of the app's. Pass it as the `http` of a `Client`.
public final class URLSessionStack: HttpStack {
    private let session: URLSession

    public init(_ session: URLSession = .shared) { self.session = session }

    public func post(url: String, body: Data) async throws -> Data {
        guard let url = URL(string: url) else { throw URLError(.badURL) }
        var request = URLRequest(url: url)
        request.httpMethod = "POST"
        request.httpBody = body
        request.setValue("application/octet-stream", forHTTPHeaderField: "Content-Type")
        let (reply, response) = try await session.data(for: request)
        guard (response as? HTTPURLResponse)?.statusCode == 200 else { throw URLError(.badServerResponse) }
        return reply
    }
}
