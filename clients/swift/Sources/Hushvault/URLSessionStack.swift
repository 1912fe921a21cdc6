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
        let (reply, response) = try await session.shortData(for: request)
        guard (response as? HTTPURLResponse)?.statusCode == 200 else { throw URLError(.badServerResponse) }
        return reply
    }
}

/// No honest reply is longer, not even a fleet file. A hostile gateway could send one without end.
private let longestReply = 64 * 1024

#if canImport(FoundationNetworking)
extension URLSession {
    /// Linux has no `bytes(for:)`, but shows each piece to this delegate.
    fileprivate func shortData(for request: URLRequest) async throws -> (Data, URLResponse) {
        try await data(for: request, delegate: Limit())
    }
}

private final class Limit: NSObject, URLSessionDataDelegate, @unchecked Sendable {
    /// A session calls its delegates from one queue, in turn.
    private var length = 0

    func urlSession(_: URLSession, dataTask: URLSessionDataTask, didReceive piece: Data) {
        length += piece.count
        if length > longestReply { dataTask.cancel() }
    }
}
#else
extension URLSession {
    fileprivate func shortData(for request: URLRequest) async throws -> (Data, URLResponse) {
        let (body, response) = try await bytes(for: request)
        defer { body.task.cancel() }
        var reply = Data()
        for try await byte in body {
            guard reply.count < longestReply else { throw URLError(.dataLengthExceedsMaximum) }
            reply.append(byte)
        }
        return (reply, response)
    }
}
#endif
