# A proof took a message for delivered by a far count

State: fixed

A tester of the core (a model) read the rule that replaces delivered messages in small words, and delivered a wrong first message from one. The variant was safe for every length, and fails at each.

The rule compared the message with the stream's count as plain numbers. In a form that count can be far, "0 or more", so the wrong message passed for delivered and was replaced by the right one. The rule no longer
applies to a stream that ends at the length. I looked at every other use of a count outside a thread's code, and none decides anything without a doubt or an alarm.

It costs forms only where small words hold such messages. Test: `Forms.TakeNoMessageInASmallWordForDelivered`, and the planted bug `form-knows-what-was-delivered`.
