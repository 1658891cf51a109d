// Runs against a real cluster. The arguments are a scratch directory and two owner invites.

import homestate.*
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.CopyOnWriteArrayList

class RecordingHandler : EffectHandler {
    val requestIds = CopyOnWriteArrayList<String>()

    override fun runEffect(effect: Effect): EffectResult {
        requestIds.add(effect.requestId)
        check(effect.kind != "crash") { "this handler fails on purpose" }
        if (effect.kind == "truncate") return EffectResult(Outcome.FAILED, resultJson = "\"\ud83d\"")
        return EffectResult(Outcome.SUCCEEDED, resultJson = effect.payloadJson)
    }
}

/** Delays the generated callback beyond the permit of 10 s, as a garbage collection can. */
fun stallNextHandlerLookup() {
    val handles = FfiConverterTypeEffectHandler.handleMap
    val field = handles.javaClass.getDeclaredField("map").apply { isAccessible = true }
    val original = field.get(handles) as Map<*, *>
    field.set(handles, object : ConcurrentHashMap<Long, Any>() {
        override fun get(key: Long): Any? {
            field.set(handles, original)
            Thread.sleep(11_000)
            return original[key]
        }
    })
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
    stallNextHandlerLookup()
    check(laptop.submitAction(planBooking(laptop, "stalled")).outcome == Outcome.NOT_RUN)
    check(handler.requestIds == listOf("day", "crash"))
    check(runCatching { laptop.getItem("") }.exceptionOrNull() is HomestateException.InvalidInput)

    for (text in listOf("94.95886283158103", "18446744073709551617", "[7, 30]", "[".repeat(125) + "]".repeat(125))) {
        val echo = Action("echo-${text.length}", "echo", executor = Executor.DEVICE, payloadJson = text)
        check(laptop.submitAction(echo).resultJson == text)
    }
    val truncated = laptop.submitAction(Action("truncated", "truncate", executor = Executor.DEVICE))
    check(truncated.outcome == Outcome.FAILED && "the handler's result is" in truncated.resultJson!!)
    val surrogate = Action("surrogate", "echo", payloadJson = "\"\\ud83d\"")
    check(runCatching { laptop.submitAction(surrogate) }.exceptionOrNull() is HomestateException.InvalidInput)
    check(runCatching { laptop.saveWrite(Write("\ud83d", byteArrayOf())) }.isFailure)

    check(laptop.getItem("seat").versions.isEmpty())
    phone.saveWrite(Write("seat", "unseen".toByteArray()))
    listOf(phone, laptop).forEach { it.sync() }
    laptop.saveWrite(Write("seat", "planned".toByteArray()))
    check(laptop.getItem("seat").conflict)
    laptop.setBudget("weekly", 1000UL, "EUR", "week")
    laptop.suspendDevice()
    check(runCatching { laptop.getItem("seat") }.exceptionOrNull() is HomestateException.Unavailable)
    laptop.resumeDevice()
    check(laptop.verify().intact)
    check("\"phone\"" in laptop.call("device/list", "{}"))
    check(runCatching { laptop.call("absent", "{}") }.exceptionOrNull() is HomestateException.NotFound)

    listOf(laptop, phone).forEach { device -> device.use { it.shutDown() } }
    println("The Kotlin test passed.")
}
