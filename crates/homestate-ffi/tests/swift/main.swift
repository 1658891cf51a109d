// Runs against a real cluster. The arguments are a scratch directory and two owner invites.

import Foundation
import Homestate

final class RecordingHandler: EffectHandler, @unchecked Sendable {
    private let lock = NSLock()
    private var requestIds: [String] = []

    func runEffect(effect: Effect) -> EffectResult {
        lock.withLock { requestIds.append(effect.requestId) }
        return EffectResult(outcome: effect.kind == "decline" ? .failed : .succeeded, resultJson: effect.payloadJson)
    }

    func listRequestIds() -> [String] {
        lock.withLock { requestIds }
    }
}

func assertEqual<Value: Equatable>(_ actual: Value, _ expected: Value, line: UInt = #line) {
    precondition(actual == expected, "expected \(expected), got \(actual)", line: line)
}

func planBooking(_ device: Device, _ requestId: String) throws -> Action {
    let reads = [try device.listItems(prefix: "rule/").token]
    return Action(requestId: requestId, kind: "book_flight", reads: reads, executor: .device, payloadJson: "[7, 30]")
}

func joinDevice(_ name: String, _ invite: String) throws -> Device {
    let directory = CommandLine.arguments[1]
    return try Device.join(directory: "\(directory)/\(name)", name: name, invite: invite, guardDirectory: "\(directory)/guard")
}

let laptop = try joinDevice("laptop", CommandLine.arguments[2])
let phone = try joinDevice("phone", CommandLine.arguments[3])
let handler = RecordingHandler()
try laptop.setEffectHandler(handler: handler)

assertEqual(try laptop.submitAction(action: planBooking(laptop, "red-eye"), offline: true).state, .held)
_ = try phone.saveWrite(write: Write(key: "rule/no-red-eye", value: Data("Keine Nachtflüge".utf8)))
assertEqual(try phone.sync().sentWrites, 1)
_ = try laptop.sync()
assertEqual(try laptop.getActionStatus(requestId: "red-eye").changedKeys, ["rule/no-red-eye"])
assertEqual(try laptop.searchItems(query: "nachtflüge").items.map(\.key), ["rule/no-red-eye"])

let booking = try planBooking(laptop, "day")
for _ in 0..<2 {
    let status = try laptop.submitAction(action: booking)
    assertEqual(status.outcome, .succeeded)
    assertEqual(status.resultJson, "[7, 30]")
}
assertEqual(try laptop.submitAction(action: Action(requestId: "card", kind: "decline", executor: .device)).outcome, .failed)
assertEqual(handler.listRequestIds(), ["day", "card"])

try laptop.suspendDevice()
do {
    _ = try laptop.getItem(key: "seat")
    preconditionFailure("a suspended device has answered")
} catch HomestateError.Unavailable {}
try laptop.resumeDevice()
assertEqual(try laptop.verify().intact, true)
assertEqual(try laptop.call(operation: "device/list", parametersJson: "{}").contains("\"phone\""), true)

laptop.shutDown()
phone.shutDown()
print("The Swift test passed.")
