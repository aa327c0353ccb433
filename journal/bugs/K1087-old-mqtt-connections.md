# K1087: an older MQTT connection loses its sends, or their consumers

**Found by** an independent tester (a model), with Mosquitto and paho.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With a space in the topic, 280 requests were complete and sure without their send | A topic had to be printable ASCII with no space for the connection to pass as MQTT | Any UTF-8 with no control character or wildcard passes, as the protocol allows |
| None of 60 sends shared a key with its consumer's work | An end that had missed the login took a payload's leading zero for version 5's empty properties, and the other end did not | Both ends leave out of the key whatever reads as properties, again and again, so they arrive at the same bytes |

Keeping two keys for each message was the other option for the second. A span has room for one.

**Left.** One-way traffic in a protocol that has no reader still leaves no mark, and so does MQTT whose only topics are shorter than three bytes.

**Cost.** Two messages that differ only in such leading bytes share a key.

**Test.** `an_old_publisher_of_mqtt_is_read_and_keyed_as_a_new_one_is`.
