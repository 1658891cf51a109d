// Runs against a real cluster. The arguments are a scratch directory and two owner invites.

import homestate.*
import java.util.concurrent.CopyOnWriteArrayList

class RecordingHandler : EffectHandler {
    val requestIds = CopyOnWriteArrayList<String>()

    override fun runEffect(effect: Effect): EffectResult {
        requestIds.add(effect.requestId)
        check(effect.kind != "crash") { "this handler fails on purpose" }
        return EffectResult(Outcome.SUCCEEDED)
    }
}

fun planBooking(device: Device, requestId: String) =
    Action(requestId, "book_flight", reads = listOf(device.listItems("rule/").token), executor = Executor.DEVICE)

fun main(arguments: Array<String>) {
    val (directory, laptopInvite, phoneInvite) = arguments
    val laptop = Device.join("$directory/laptop", "laptop", laptopInvite, "$directory/guard")
    val phone = Device.join("$directory/phone", "phone", phoneInvite, "$directory/guard")
    val handler = RecordingHandler()
    laptop.setEffectHandler(handler)

    check(laptop.submitAction(planBooking(laptop, "red-eye"), offline = true).state == ActionState.HELD)
    phone.saveWrite(Write("rule/no-red-eye", "true".toByteArray()))
    check(phone.sync().sentWrites == 1UL)
    laptop.sync()
    check(laptop.getActionStatus("red-eye").changedKeys == listOf("rule/no-red-eye"))
    check(laptop.getItem("rule/no-red-eye").versions.single().value?.decodeToString() == "true")

    val booking = planBooking(laptop, "day")
    repeat(2) { check(laptop.submitAction(booking).outcome == Outcome.SUCCEEDED) }
    check(laptop.submitAction(Action("crash", "crash", executor = Executor.DEVICE)).outcome == Outcome.UNKNOWN)
    check(handler.requestIds == listOf("day", "crash"))
    check(runCatching { laptop.getItem("") }.exceptionOrNull() is HomestateException.InvalidInput)

    listOf(laptop, phone).forEach { device -> device.use { it.shutDown() } }
    println("The Kotlin test passed.")
}
